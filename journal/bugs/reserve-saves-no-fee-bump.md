# reserve-saves-no-fee-bump

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `fee_bump_is_saved_on_a_full_disk`
- **Tests:** none

## Known issue

On a full disk a bump gets `storage-failed`.

## How it showed

- **Steps:** Save a package. Fill the disk. Bump the package. Abandon another.
- **Expected:** The bump is saved. **Got:** `storage-failed`, with a whole reserve. `abandonpackage` gets -20.

## Cause

Only a write with a deletion or a spare may borrow (`crates/store/src/saved/mod.rs:273`). A bump or an abandonment has neither. Lines are those of 5c6418f6.
