# accounts-quota-pages-for-the-disk

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `accounts_own_quota_pages_nobody_for_the_disk`
- **Tests:** none

## Known issue

An account that reaches its own quota sets off the alert for a failing disk.

## How it showed

An account reaches its own `quota_bytes`. The counter behind `FerroCannotSave` rises by one for each call, which pages with "The disk fails". The manual then says to raise the quota that `ferro status` names, but that exits 0 and names none. Any customer can page the operator so.

## Cause

daemon/src/rpc/metrics.rs sets apart only strangers. Count an account's own quota under its own result. It is another form of strangers-page-the-operator. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
