# health-is-ok-after-a-start-on-a-full-disk

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent attempt to break the fixes of monitors
- **Cases:** `health_is_not_ok_after_a_start_on_a_full_disk`, `health_stays_bad_while_syncs_fail`
- **Tests:** `health_is_not_ok_after_a_start_on_a_full_disk`

## How it showed

`/health` was 200 after a start on a disk with no free byte, and a minute after a failed sync. The next package got `storage-failed`.

## Cause

[The store's try at writing](health-is-ok-on-a-read-only-disk.md) needed no room and had no sync.

## Fix

With little free room it first fills the reserve, as a commit must. After a failure it also syncs.

## Cost

One sync every five idle seconds while the disk fails.
