# full-armed-quota-raises-no-alarm

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `health_or_an_alert_tells_that_arming_is_refused`
- **Tests:** `health_or_an_alert_tells_that_arming_is_refused`

## How it showed

- **Steps:** Arm until `armpackage` gets `storage-failed`.
- **Expected:** A warning and the alert, as for `saved.quota_bytes`.
- **Got:** `/health` is 200 with no warning. `ferro status` exits with 0. `ferro_saved_failing` is 0, and so is `ferro_submissions_total{result="storage-failed"}`.

## Cause

`saving_troubles` (`crates/daemon/src/rpc/health.rs:170`) knows only the quota of open records. `Submissions::record` (`metrics.rs:59`) does not count the reply to an arming. Lines are those of 5c6418f6.

## Fix

`/health`, `ferro status` and `ferro_saved_failing` ask the quotas of armed records and of watches too, through the functions that refuse a call. Armed records count as full once there is no room for one of twice their mean size.

## Cost

A node is 503 while either is full, although it still takes packages. None beyond a few comparisons in each read of the health; not measured.
