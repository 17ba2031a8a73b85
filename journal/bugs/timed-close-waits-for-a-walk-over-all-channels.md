# timed-close-waits-for-a-walk-over-all-channels

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_timed_close_fires_on_time_after_a_reorganization_or_a_restart`
- **Tests:** none

## Known issue

With 900,000 armed channels, a timed close can be 20 s late after a restart or a reorganization.

## How it showed

A node has the brief's 900,000 channels, each with a timed close that is far off. After a reorganization of one block, or a restart, a close whose lock ends with the next block reaches the builder 17 to 19 s late. One that came due while the node was down took 23 s. At other times it takes under 0.2 s. The node answers calls as usual meanwhile. It breaks the promise on firing within ten seconds.

## Cause

By reading: Any reorganization moves every alarm into `unchecked_armed` (saved/src/watch/waking.rs), and a start puts every row there (saved/src/watch/table.rs). Rows then have no alarm until they are checked, in the order of their slots (waking.rs), at 20 µs each. Keep absolute locks' alarms through a reorganization, store each row's alarm with it, and check the nearest first.

## Left to try

No cure has been built. The idea under Cause is untried.
