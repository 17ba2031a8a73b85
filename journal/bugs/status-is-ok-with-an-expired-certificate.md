# status-is-ok-with-an-expired-certificate

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `status_fails_once_the_certificate_has_expired`
- **Tests:** `status_fails_once_the_certificate_has_expired`

## How it showed

- **Steps:** Start a node with TLS. Let its certificate expire. Run `ferro status --config`.
- **Expected:** Exit 1. A gateway counts the same warning as `degraded`.
- **Got:** `ok` and exit 0, while no wallet can connect. The screen does have a warning.

## Cause

`crates/daemon/src/rpc/health.rs:110` leaves certificates out of the status, since "whoever reads this has taken the certificate". But `--config` takes the node's own certificate "whatever its names and dates" (`crates/rpc/src/tls/trust.rs:61`). Lines are those of 5c6418f6.

## Fix

A node or gateway is 503 while the certificate in use has lapsed, or has [a flaw that clients refuse](broken-renewal-is-taken.md). `getstatus` is also `degraded` after a refused renewal.

## Cost

None beyond a few comparisons in each read of the health; not measured.
