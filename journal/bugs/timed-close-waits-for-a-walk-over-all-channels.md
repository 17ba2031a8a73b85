# timed-close-waits-for-a-walk-over-all-channels

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_timed_close_fires_on_time_after_a_reorganization_or_a_restart`
- **Tests:** `a_timed_close_waits_for_no_walk_after_a_reorganization_or_a_start`

## How it showed

A node has the brief's 900,000 channels, each with a timed close that is far off. After a reorganization of one block, or a restart, a close whose lock ends with the next block reaches the builder 17 to 19 s late. One that came due while the node was down took 23 s. At other times it takes under 0.2 s. The node answers calls as usual meanwhile. It breaks the promise on firing within ten seconds.

## Cause

A reorganization dropped every alarm, and a start has none. Rows then had no alarm until they were checked, in the order of their slots, at 20 µs each.

## Fix

The walk goes nearest first (`watch/alarms.rs`): by the old alarms after a reorganization, and by the rows' lock times after a start, which has opened those rows anyway. Heights, times and all other rows take turns.

Keeping the alarms through a reorganization was rejected: a far lock's alarm depends on the tip, so each reorganization would add one for good. Storing them would have changed the format.

## Cost

About 40 bytes for each timed row until the walk has passed it. After a start, rows with only relative locks are still checked in the order of their slots, though not behind the others.
