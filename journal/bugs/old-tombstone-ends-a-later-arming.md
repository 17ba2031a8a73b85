# old-tombstone-ends-a-later-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of backups and restores
- **Cases:** `restore_after_a_loss_keeps_what_was_armed_since`, `merge_into_a_group_keeps_what_was_armed_there`
- **Tests:** `calls_after_a_loss_follow_a_backup_whose_clock_was_fast`, `a_channel_s_tombstone_spares_the_firing_of_a_later_arming`, `every_call_follows_all_that_its_node_has_met_even_if_the_store_has_lost_that`, `restore_keeps_later_calls_although_the_fast_stamps_have_passed`, `an_arming_and_a_bump_keep_their_order_across_a_fork`, `every_change_outlasts_a_restore_from_either_side_of_a_fork`

## How it showed

With a clock that is 60 s fast, a wallet calls `abandonarmed` and `unwatchoutpoints`, and a backup is taken. The clock is mended, and the node loses its store. The wallet arms that channel's next justice, and watches again. The restore then succeeds, and ends both. 5c6418f6 kept them.

## Cause

It came with [the tombstones](../stamped-rows.md). An imported one was believed by its stamp, and the new calls could not rise above a tombstone that was lost.

## Fix

A call that was made here after [the fork](../forks.md) is later than all of the backup. That holds for records and rows alike, and both ways: a fast arming does not undo a later removal either. The later call's stamp is raised above the import's, so a start or the next restore agrees.

## Cost

Within `ferro data 2`, an imported row has one more bit, and a lone node's imported record two more bytes. An import reads each related record that is after the fork. Neither was measured. [The design](../forks.md#what-is-left) lists where stamps still decide.

Forks and lifts have since given way to [one stamp and its ceiling](../one-stamp.md).
