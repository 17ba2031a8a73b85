# dry-run-judges-relatives-apart

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `dry_run_judges_its_transactions_together`
- **Tests:** none

## Known issue

Electrum's `testmempoolaccept` can allow two transactions that meet only in the pool, and exclude each other.

## How it showed

`blockchain.transaction.testmempoolaccept` of two version 3 children of one pooled parent says `allowed` for both. The second broadcast is then refused with `insufficient fee`. It also allows a replacement together with a child of what that replaces. Version 1.7 says that package policies apply to the list.

## Cause

Transactions are put in one family only if they spend each other or one coin, and each family is judged against the unchanged pool (electrum/src/methods/dry_run.rs). Have the node judge the list in order, or leave `allowed` out where families meet in the pool. That is by reading, and shown by the control. It is another fault than `electrum-dry-run-refuses-a-sound-parent`. f7429a71 has no 1.7.

## Left to try

No cure has been built. The idea under Cause is untried.
