# account-keeps-the-operators-status-failing

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `operator_can_clear_a_removed_accounts_missed_deadline`
- **Tests:** none

## Known issue

One account's missed deadline fails `ferro status`, and the operator's `abandonpackage` succeeds without ending it.

## How it showed

An account submits a package whose `deadline_height` has passed. `ferro status` fails, so the guide's `--wait` between restarts blocks, and `FerroDeadlineMissed` pages. Removing the account does not help. The operator's `abandonpackage` at the gateway succeeds, and the record stays `pooled`. The manual offers abandonment as the cure, and says that the operator may do anything.

## Cause

saved/src/account.rs lets the operator end only account 0's records, and daemon/src/rpc/status.rs counts all. Give `abandonpackage` or `ferro rpc` an account for the operator, and document it. Let `--wait` ignore missed deadlines. The cause is read.

## Left to try

An abandonment that ends nothing must not succeed. Give the operator a documented way to end the record.
