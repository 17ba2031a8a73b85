# merge-holds-a-justice-whose-lock-has-ended

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for an early close](merge-frees-an-early-close-with-two-unborn-parents.md)
- **Cases:** `merge_holds_no_justice_whose_lock_ended_before_its_cheat`
- **Tests:** none

## Known issue

A merge can hold back a justice whose lock time is a date, or ended between its arming and the cheat, if the other store has a timed claim of the same output. The merge then exits with 1.

## How it showed

A justice was armed at height 1 with a lock time of 3, or the long past time 0x20000029, and its cheat confirmed at height 5. The merge exited with 1, and the justice was not sent. With a lock time of 1 it is. It showed in three runs of three on real nodes.

## Cause

By the code, `may_be_early` in `saved/src/merge/history.rs` compares only lock times with the height of the arming.

## Left to try

The same as for [an early close with a relative lock](merge-frees-an-early-close-with-a-relative-lock.md).
