# repeat-outlasts-its-first-calls-end

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seeds 21844, 21853, 22717 and 23617 of the restores' model
- **Tests:** `a_submission_is_a_first_call_once_a_restore_has_ended_the_firing_before_it`

## Known issue

If a package is armed and also submitted around a loss, it may not supersede a cheaper one after the restore, so both stay saved. Abandon the cheaper.

## How it showed

An old disk fires a record that had been abandoned or disarmed. Its wallet saves a cheaper rival, and then submits the first package. The restore brings the removal, which makes that submission a first call. The rival stays. It was not shown on real processes.

## Cause

Whether a call is a repeat is stored with its record, and is looked at again only when a copy of that record is imported. A backup may have just the removal. In 21844 the copy is of a firing that took its first call from before an abandonment.

[Derived endings](../ledger.md#it-stops-here) would cure it.
