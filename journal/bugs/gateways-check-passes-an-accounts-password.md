# gateways-check-passes-an-accounts-password

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `gateways_check_refuses_a_password_that_it_cannot_use`
- **Tests:** none

## Known issue

A gateway's `--check` passes an account's password, which it cannot use.

## How it showed

A customer gives his own gateway his account's password. `--check` says "ok for wallets", and the gateway then counts the node as down for good, since an account may not call `getgroupinfo`.

## Cause

ferro/src/gateway.rs tries only `uptime` as a wallet. Try `getgroupinfo`. The cause is proven by the gateway's warning.

## Left to try

No cure has been built. The idea under Cause is untried.
