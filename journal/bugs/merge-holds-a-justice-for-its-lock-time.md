# merge-holds-a-justice-for-its-lock-time

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for an early close](merge-takes-an-early-close-for-a-justice.md)
- **Cases:** `merge_holds_no_justice_for_its_lock_time`
- **Tests:** `merge_holds_no_justice_for_its_lock_time`

## How it showed

A lost store's backup had a justice whose lock time was long past, as wallets set it against fee sniping. The cheat confirmed, and the wallet armed a timed claim of that output at the stand-in. The merge exited with 1 and held both, and the builder did not get the justice. With a lock time of 0 it did, and so it did before that cure.

The manual says of held closes that justices go on.

## Cause

By the code: `may_be_early` in `saved/src/merge/history.rs` takes any lock time above 0 for the sign of a close, even one that had passed before the arming.

## Fix

The sign of an early close is a lock time that had yet to end at its arming, however many parents it awaited.

## Cost

A lock time that is a date counts as not ended, since a row keeps only the height of its arming.
