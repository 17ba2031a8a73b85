# health-is-ok-on-a-read-only-disk

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `health_is_not_ok_on_a_read_only_disk`
- **Tests:** none

## Known issue

`/health` is `ok` on a read-only disk until the next write fails.

## How it showed

- **Steps:** Start on a read-only disk. Ask `/health` after 12 s. Submit a package.
- **Expected:** 503. **Got:** 200 with no warning, and then `storage-failed`.

## Cause

Only a failed write of the log counts (`crates/daemon/src/rpc/health.rs:168`). The start's own write has failed already, but is only logged (`crates/daemon/src/storage/identity.rs:119`). Lines are those of 5c6418f6.
