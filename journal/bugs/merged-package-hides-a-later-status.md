# merged-package-hides-a-later-status

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_call_is_the_latest_after_the_clock_was_set_back`

## How it showed

Two gateways saved the same package, and their copies were merged. A third with a slow clock then saved another child of its parent. The parent's status stayed that of the older package.

## Cause

[A node puts a call above the records that it has seen](repeat-lowers-a-stamp.md), and asked the catalog which those are. The catalog holds one mark for each record, so a merged one never counted as seen.

## Fix

Such a record is read, and counts if the call has seen all its calls.

## Cost

One read for each merged record with a higher stamp and a member in common, and only for a call that has already been told to rise.
