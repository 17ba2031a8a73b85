# merge-frees-an-early-close-with-two-unborn-parents

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for an early close](merge-takes-an-early-close-for-a-justice.md)
- **Cases:** `merge_holds_an_early_close_whose_fee_coin_was_unborn_too`
- **Tests:** `merge_holds_an_early_close_whose_fee_coin_was_unborn_too`

## How it showed

The node armed state 41 before the funding transaction and the parent of its fee coin were sent. Both confirmed, and the other store armed state 42. The merge exited with 0, and the builder got 41 when its lock ended. If the fee coin had confirmed before the arming, 41 was held.

## Cause

By the code: `may_be_early` in `saved/src/merge/history.rs` asks for exactly one awaited parent. With two, the row stays a `Kind::Guard`, which `doubted` passes over.

## Fix

The sign of an early close is a lock time that had yet to end at its arming, however many parents it awaited.

## Cost

A lock time that is a date counts as not ended, since a row keeps only the height of its arming.
