# steady-fast-clock-outranks-a-stand-in

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `stand_ins_arming_outlasts_a_merge_into_a_node_whose_clock_is_always_fast`
- **Tests:** `no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted`, `stand_ins_arming_outlasts_a_merge_into_a_node_whose_clock_is_always_fast`

## How it showed

The same steps for a stand-in, but the node's clock is two hours fast all along. The merge exits 0, and the stand-in's acknowledged justice is gone. With 30 s it happens if the two calls are within that time, although the stamps were then in the right order. The changelog's step 4 says that restoring the stand-in first prevents this, and replication.md asks only for the stand-in's clock to be right. The journal admits the gap, and limits.md does not. It breaks promise 4 and the promise on restores.

## Cause

A clock that is always fast is never seen to be wrong, so the merge took its stamps for true times.

## Fix

[A merge asks no clock](../merges.md).

## Cost

Some merges under right clocks now list a dispute, or keep a justice that had been disarmed. Each merge into a node with records reads both stores' calls first.
