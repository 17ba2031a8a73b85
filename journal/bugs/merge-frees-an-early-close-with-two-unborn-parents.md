# merge-frees-an-early-close-with-two-unborn-parents

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for an early close](merge-takes-an-early-close-for-a-justice.md)
- **Cases:** `merge_holds_an_early_close_whose_fee_coin_was_unborn_too`
- **Tests:** none

## Known issue

A merge does not hold a disputed close that was armed before both its funding and its fee coin existed, with neither a slot nor `funding`. Arm every close in a slot.

## How it showed

The node armed state 41 before the funding transaction and the parent of its fee coin were sent. Both confirmed, and the other store armed state 42. The merge exited with 0, and the builder got 41 when its lock ended. If the fee coin had confirmed before the arming, 41 was held.

## Cause

By the code: `may_be_early` in `saved/src/merge/history.rs` asks for exactly one awaited parent. With two, the row stays a `Kind::Guard`, which `doubted` passes over.

## Left to try

Dropping that count would hold [more justices](merge-holds-a-justice-for-its-lock-time.md). Ask instead whether the record's lock outlasted its parents' arrival, as a single store does. No cure has been built.
