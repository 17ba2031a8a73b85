# status-is-ok-with-an-expired-certificate

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `status_fails_once_the_certificate_has_expired`
- **Tests:** none

## Known issue

`ferro status` says `ok` although the certificate has expired and no wallet can connect.

## How it showed

- **Steps:** Start a node with TLS. Let its certificate expire. Run `ferro status --config`.
- **Expected:** Exit 1. A gateway counts the same warning as `degraded`.
- **Got:** `ok` and exit 0, while no wallet can connect. The screen does have a warning.

## Cause

`crates/daemon/src/rpc/health.rs:110` leaves certificates out of the status, since "whoever reads this has taken the certificate". But `--config` takes the node's own certificate "whatever its names and dates" (`crates/rpc/src/tls/trust.rs:61`). Lines are those of 5c6418f6.
