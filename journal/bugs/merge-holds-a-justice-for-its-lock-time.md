# merge-holds-a-justice-for-its-lock-time

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for an early close](merge-takes-an-early-close-for-a-justice.md)
- **Cases:** `merge_holds_no_justice_for_its_lock_time`
- **Tests:** none

## Known issue

A merge holds a justice that has a lock time and no `funding`, if the other store has armed a timed claim of the same output. The merge then fails and `listatrisk` counts it, so submit that justice yourself.

## How it showed

A lost store's backup had a justice whose lock time was long past, as wallets set it against fee sniping. The cheat confirmed, and the wallet armed a timed claim of that output at the stand-in. The merge exited with 1 and held both, and the builder did not get the justice. With a lock time of 0 it did, and so it did before that cure.

The manual says of held closes that justices go on.

## Cause

By the code: `may_be_early` in `saved/src/merge/history.rs` takes any lock time above 0 for the sign of a close, even one that had passed before the arming.

## Left to try

Count only a lock that had yet to end at the arming. No cure has been built.
