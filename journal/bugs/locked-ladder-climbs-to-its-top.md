# locked-ladder-climbs-to-its-top

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of validity and policy
- **Cases:** `an_armed_ladder_does_not_climb_while_its_delay_runs`, `a_ladder_does_not_climb_while_a_reorganization_has_locked_it`, `locks_cost_a_groups_ladders_nothing`
- **Tests:** `blocks_cost_a_locked_ladder_nothing_even_while_its_node_is_down`, `blocks_cost_nothing_while_the_parent_is_replaced_unless_the_builders_hold_the_rung`

## How it showed

- **Steps, one:** Arm a ladder whose parent is an HTLC claim, and whose rungs sweep that claim after a delay of 8 blocks. They pay 1,000 to 128,000 sat, and `blocks` is 500. Confirm the commitment, and make blocks.
- **Steps, two:** Submit such a ladder once its delay has ended. Undo its parent's block. The parent confirms again, and the delay starts anew.
- **Expected:** It pays 1,000 sat, as it does with no delay. The blocks are empty, and there is no rival.
- **Got:** It climbs one rung with each block, while its own status is `waiting` with `non-BIP68-final`. The first rung that any pool then takes is the top one, and it pays 128,000 sat. With a delay of 144, every ladder would end on its top.

## Cause

`Climb::count` counts every block, whether or not the rung could have been in it (`crates/saved/src/ladder/climb.rs:206`). `review_ladder` starts that count even when `choice.is_acceptable` is false (`crates/saved/src/reconciler/mod.rs:477` and `:498`). The armed record fires early on purpose, so that its parent is sent (`crates/saved/src/watch/armed.rs:112`). Lines are those of 5c6418f6.

## Fix

A ladder counts no blocks while every rung is refused for something that no fee cures. Nor does it while a rival that no rung outbids has replaced its parent, if the builders refuse it too. The pause is in its record state, so it outlasts a restart. Blocks that come together with the hindrance, as in a reorganization, are free as well.

## Cost

No format changes. If a lock ends while the node is down, the blocks until its start are free. A hindered ladder may be judged twice after a block, which was not measured.
