# refill-never-finishes

- **State:** open
- **Rank:** 1
- **Kind:** lost data, broken promise
- **Cases:** `a_refill_of_large_records_finishes`, `a_refill_finishes_when_payments_fill_their_share_of_the_quota`
- **Tests:** none

## Known issue

Large records or the quota stop it, so replacing machines in turn loses packages.
