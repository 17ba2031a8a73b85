# late-removal-undoes-a-later-arming-or-watch

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `late_abandonment_does_not_undo_a_later_arming`, `late_unwatching_does_not_undo_a_later_watch`
- **Tests:** `a_late_removal_undoes_no_repeat`, `a_late_arming_undoes_no_later_terms_and_no_later_removal`

## How it showed

An abandonment got -20 at a gateway that was cut off. The wallet armed the justice again, and that succeeded. Then TCP delivered the abandonment, and the justice never fired. Watches were lost in the same way.

## Cause

Adding a row that was already there wrote nothing. So the row kept its old index, and the late removal passed for timely.

## Fix

A repeat rewrites its row with a new index and stamp, as [the design](../stamped-rows.md) says. So a late `abandonpackage`, `abandonarmed` or `unwatchoutpoints` is void. A late arming is void if it meets later terms, a later tombstone, or a later record that shares a txid or a coin with it.

## Cost

A repeat costs a write, and so fails on a full disk, where it used to succeed.
