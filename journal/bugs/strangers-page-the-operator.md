# strangers-page-the-operator

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** an independent test of monitoring
- **Cases:** `strangers_full_quota_pages_nobody`
- **Tests:** `strangers_full_quota_pages_nobody`

## How it showed

Strangers filled their own quota. Wallets' packages were still saved, yet the counter rose on which `FerroCannotSave` pages.

## Cause

`ferro_submissions_total{result="storage-failed"}` counted every role's refusals.

## Fix

A stranger's are counted as `stranger-storage-failed`. A failing disk still pages, through `ferro_saved_failing`.

Strangers' records still count for `FerroFewReceipts` and `FerroPackagesWaiting`. Those speak of all saved packages, and an operator's own Lightning node is a stranger if it broadcasts through the Electrum server.

## Cost

The label has a new value. Replies are unchanged.
