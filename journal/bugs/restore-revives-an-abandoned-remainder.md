# restore-revives-an-abandoned-remainder

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the test of every changing method, in its restores
- **Cases:** `every_change_outlasts_each_restore_in_any_order`, `every_change_outlasts_each_failed_write`, `every_change_outlasts_each_failed_read`
- **Tests:** `an_abandoned_record_s_remainder_ends_in_any_order_of_imports`, `a_restore_never_offers_the_remainder_of_a_record_that_it_finds_abandoned`, `every_change_outlasts_each_restore_in_any_order`, `every_changing_method_is_tried`, `every_change_outlasts_a_kill_at_its_reply`, `every_change_outlasts_each_failed_sync`, `every_change_outlasts_damage_to_each_other_record`, `every_change_outlasts_a_power_cut_at_any_point`

## How it showed

A block conflicted a package's child, and its parent went on as a remainder. The node was backed up, the wallet abandoned the package by its child, and the node was backed up again. After a loss, the newer backup was restored and then the older. The parent was offered again, for good.

## Cause

The abandonment names only the child, and the remainder names only its record. The older backup had the remainder before that record, so it was saved as wanted. The record then arrived, was found to be abandoned, and ended nothing.

## Fix

An import that is abandoned ends its remainders, as the call did. A backup now lists remainders after the conflicted records, so that they are not even offered in between.

## Cost

By reasoning, a restore saves remainders a little later. With a backup of an earlier release the parent can still be broadcast in the moment before its record arrives. Its event then says `superseded`.
