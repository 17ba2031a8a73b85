# steady-fast-clock-outranks-a-stand-in

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `stand_ins_arming_outlasts_a_merge_into_a_node_whose_clock_is_always_fast`
- **Tests:** none

## Known issue

A merge into a node whose clock is fast can drop a justice that its stand-in acknowledged.

## How it showed

The same steps for a stand-in, but the node's clock is two hours fast all along. The merge exits 0, and the stand-in's acknowledged justice is gone. With 30 s it happens if the two calls are within that time, although the stamps were then in the right order. The changelog's step 4 says that restoring the stand-in first prevents this, and replication.md asks only for the stand-in's clock to be right. The journal admits the gap, and limits.md does not. It breaks promise 4 and the promise on restores.

## Cause

The node's timeline is empty, so saved/src/merge.rs takes its stamps for true times. The backup shows that they are not: it has the node's own records in a span that was ahead of the stand-in's clock. Where the backup's timeline says that of a stamp which the node dates as exact, treat the node's later times as unknown, and refuse. The command could also compare the node's clock with its own. The cause is read. f7429a71 loses it too.

## Left to try

No cure has been built. The idea under Cause is untried.
