# accounts-quota-pages-for-the-disk

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `accounts_own_quota_pages_nobody_for_the_disk`
- **Tests:** `accounts_own_quota_pages_nobody_for_the_disk`

## How it showed

An account reaches its own `quota_bytes`. The counter behind `FerroCannotSave` rises by one for each call, which pages with "The disk fails". The manual then says to raise the quota that `ferro status` names, but that exits 0 and names none. Any customer can page the operator so.

## Cause

A full quota was `StorageError::Failed`, like a broken disk, and the metrics set apart only strangers.

## Fix

An account's own quota refuses by the type `QuotaFull`, which `ferro_submissions_total` counts as `account-quota-full`. Clients still see `storage-failed`.

## Cost

None.
