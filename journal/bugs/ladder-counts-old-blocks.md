# ladder-counts-old-blocks

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `blocks_from_before_a_ladder_existed_count_against_it`, `block_on_its_way_costs_a_new_ladder_nothing`, `ladder_pays_its_top_rung_after_a_false_start`
- **Tests:** `a_block_in_the_place_of_a_lost_one_costs_a_rung_only_if_it_comes_after_the_start`, `old_blocks_cost_a_ladder_nothing_however_late_they_come`, `only_the_blocks_that_were_made_after_a_ladder_count_against_it`, `blocks_that_are_fetched_again_after_a_false_start_cost_no_rung`, `a_block_on_its_way_costs_a_new_ladder_nothing_even_after_a_restart`, `a_tip_that_dips_on_its_way_up_costs_only_the_height_that_it_gains`

## How it showed

A node that was five blocks behind took a ladder, caught up, and showed rung 5. One that had lost its chain and wrongly thought itself caught up paid a rung for each block that it fetched again.

## Cause

A ladder counted how far its own node's tip had risen, and began again from any lower tip. The allowance for blocks on their way applied only when the rung rose.

## Fix

The counted height falls only when a running node's blocks are invalidated. Below it, a block counts only if it is dated after those that were counted,
and comes after the start. At first any such block counted. Then a node that lost its chain and fetched a rival of its tip paid a rung that it would not
otherwise have paid. A short fault run once failed on `thrift` just after such a loss. Its record was not kept, and 60 more runs did not repeat it, so this is the likely cause and not a proved one.

A ladder also notes a cutoff when it is first shown, and when anything but a block raises it. A block is older than that if its header was already known, or if its timestamp says so. Timestamps alone were not enough: blocks that come quickly are dated ahead of the clock. Those count as old for ten seconds, if the node was out of touch or followed a copy. Starting the count at the best header would have let a builder stop it, with headers that have no blocks.

Cutoffs at first lapsed after 30 s in case the clock was fast, and went by whole seconds. Both were bugs of their own:
[late old blocks counted](late-old-blocks-count-at-an-unproven-clock.md), and [a block of the same second did not](ladder-skips-a-block-of-its-own-second.md).

The checker of fault runs demanded a rung for a block that was older than the ladder. It now demands one only for newer blocks. Its `thrift` forbade a rung for a
block that was made, after a restart, in the place of a lost one, while its `climbs` demanded that rung. `thrift` now counts such a block.

## Cost

Ladders now depend on clocks a little, [where those cannot be compared](ladder-misdates-a-block-it-cannot-check.md). A deadline goes by height alone.

## Since then

Dates and the asking of clocks are gone. [Heartbeats](../heartbeats.md#ladders) keep this fixed, and its tests now make their new blocks once the builder could have the rung.
