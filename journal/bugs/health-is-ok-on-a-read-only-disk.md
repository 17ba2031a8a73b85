# health-is-ok-on-a-read-only-disk

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `health_is_not_ok_on_a_read_only_disk`
- **Tests:** `health_is_not_ok_on_a_read_only_disk`

## How it showed

- **Steps:** Start on a read-only disk. Ask `/health` after 12 s. Submit a package.
- **Expected:** 503. **Got:** 200 with no warning, and then `storage-failed`.

## Cause

Only a failed write of the log counts (`crates/daemon/src/rpc/health.rs:168`). The start's own write has failed already, but is only logged (`crates/daemon/src/storage/identity.rs:119`). Lines are those of 5c6418f6.

## Fix

The store writes its note again when it opens, and every five idle seconds after a failure. That tries the disk and changes no record, so positions and backups are as they were. On a full disk it must first fill its reserve, as a commit must. `/health` is 503 until a try succeeds.

## Cost

One write of a few bytes, with no sync, at each start.
