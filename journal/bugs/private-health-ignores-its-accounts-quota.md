# private-health-ignores-its-accounts-quota

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `private_health_fails_while_its_account_can_save_nothing`, `private_listener_with_a_full_account_is_not_healthy`
- **Tests:** none

## Known issue

The Electrum server's `/health?private` is 200 while its account's quota is full.

## How it showed

The private listener has an account's password, as electrum.toml allows, and that account's quota is full. Every broadcast is `storage-failed`, one at 450 sat/vB too. `/health?private` is 200 with no warning, and `ferro status` exits 0. If the node's own quota fills, it is 503. It breaks the promise on the Electrum server's health.

## Cause

electrum/src/monitor/health.rs ask only for the node's `/health`, which knows no account, and for `strangersfit`. Proven by the control. Ask `listaccounts` too, which gives the caller's totals, or add a field like `strangersfit` for the caller.

## Left to try

No cure has been built. The idea under Cause is untried.
