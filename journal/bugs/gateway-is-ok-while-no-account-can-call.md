# gateway-is-ok-while-no-account-can-call

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `gateway_that_can_serve_no_account_is_not_healthy`
- **Tests:** none

## Known issue

A gateway with accounts and only the members' wallet password is healthy, although every account's call gets -28.

## How it showed

A gateway has the members' `wallet_auth`, which gateway.toml allows, and its operator adds `accounts`. Every call of an account gets -28, which tells it to try again, and a read blames the tip. `/health` is 200 with no warning, `ferro status` exits 0, the log is silent, and the service's `--check --offline` passes. It breaks the promise on health.

## Cause

gateway/src/report.rs know only of a read-only password. Have `getgroupinfo` give the caller's role, and fail if accounts are set and it is not the operator's. It is another form of gateway-is-ok-with-a-read-only-password. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
