# fast-node-outranks-a-new-stores-merge

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a reading of the cure for [the other direction](one-fast-stamp-outranks-another-stores-later-calls.md)
- **Cases:** `new_stores_arming_outlasts_its_merge_into_a_node_whose_clock_was_once_fast`, `merge_comes_out_the_same_whenever_and_wherever_it_is_made`, `merge_keeps_a_justice_whose_channel_was_disarmed_under_a_fast_clock`
- **Tests:** `no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted`, `new_stores_arming_outlasts_its_merge_into_a_node_whose_clock_was_once_fast`, `merge_keeps_a_justice_whose_channel_was_disarmed_under_a_fast_clock`

## How it showed

A node saves one payment while its clock is an hour fast. The clock is put right. The node disarms a channel, and stops. An empty stand-in acknowledges a justice for that channel, and its backup is merged into the node. The justice is not armed there.

Without the fast payment it is.

## Cause

For that hour all of the node's stamps are ahead, and the stand-in has met none of them. So the disarming has the higher stamp.

By reading, the same happened with no word from the restore once the hour had passed, and in the other direction if the node's backup was taken after the stand-in's calls.

## Fix

[Merges now go by no clock](../merges.md). This was the first fix.

A node now notes when it gave each stamp that was ahead, and a merge compares the times of the calls whose order matters. It raises the later side above the other, or else refuses and names what is in dispute. [The design](../one-stamp.md#when-a-call-was-made) has the options, and what is left.
