# merge-frees-an-early-close-with-a-relative-lock

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for an early close](merge-frees-an-early-close-with-two-unborn-parents.md)
- **Cases:** `merge_holds_an_early_close_whose_only_lock_is_relative`
- **Tests:** none

## Known issue

A merge can publish a revoked close that was armed without a slot before its funding existed, if its only lock is relative. Arm every close in a slot.

## How it showed

The node armed state 41 before the funding transaction was sent, and the other store armed 42 after it had confirmed. The merge exited with 0, and the builder got 41. If 41 is armed after the funding has confirmed, it is not sent. It showed in three runs of three on real nodes.

## Cause

By the code, `may_be_early` in `saved/src/merge/history.rs` compares only lock times with the height of the arming.

## Left to try

Three cures have each guessed from one more sign whether a record is a close or a justice. Ask instead whether it could have fired as soon as its parents confirmed: a justice can, and a timed close cannot.
