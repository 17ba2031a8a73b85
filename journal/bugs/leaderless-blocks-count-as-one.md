# leaderless-blocks-count-as-one

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `blocks_without_a_leader_count_against_a_ladder`
- **Tests:** none

## Known issue

However many blocks pass a ladder over while its group has no leader, it climbs only one rung for them once a leader is back.

## Conditions

The members lose each other, and still hear the builder. Six blocks leave the ladder out, and the cut heals. The ladder pays 2,000 sat, where it pays 64,000 without the cut. The specification promises "one rung for each block that passes it over, even while the node is down". The deadline still takes it to the top.

## Cause

`Climb::count` in `crates/saved/src/ladder/climb.rs` starts each count from the rung that is shown, and then moves `counted_height` on. Without a leader, `permit` in `crates/saved/src/log_requests.rs` holds that rung still, so every block raises `least` to the same rung. By reading, the ladders of an `incomplete` store lose their blocks in the same way.
