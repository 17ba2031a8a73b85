# full-armed-quota-raises-no-alarm

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `health_or_an_alert_tells_that_arming_is_refused`
- **Tests:** none

## Known issue

When the quota for armed records is full, nothing can be armed, and neither `/health` nor an alert says so.

## How it showed

- **Steps:** Arm until `armpackage` gets `storage-failed`.
- **Expected:** A warning and the alert, as for `saved.quota_bytes`.
- **Got:** `/health` is 200 with no warning. `ferro status` exits with 0. `ferro_saved_failing` is 0, and so is `ferro_submissions_total{result="storage-failed"}`.

## Cause

`saving_troubles` (`crates/daemon/src/rpc/health.rs:170`) knows only the quota of open records. `Submissions::record` (`metrics.rs:59`) does not count the reply to an arming. Lines are those of 5c6418f6.
