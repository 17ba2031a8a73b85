# merge-takes-an-early-close-for-a-justice

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for disputed closes](disputed-close-without-a-slot-still-fires.md)
- **Cases:** `merge_holds_a_disputed_close_that_is_older_than_its_funding`
- **Tests:** none

## Known issue

A merge does not hold a disputed close that was armed before its funding existed, with neither a slot nor `funding`. Arm every close in a slot.

## How it showed

The node armed state 41 before the funding transaction was sent. That confirmed, and the other store armed 42. The merge exited with 0 and listed nothing, and the builder got 41. It was held if it had been armed after the funding, or had named that.

## Cause

By the code: a row that awaited a parent, and has neither a slot nor `funding`, is a `Kind::Guard` in `merge/history.rs`. `doubted` looks only at a `Kind::Close`. A single store does [take such a record for a close](../../docs/spec.md#watching-and-arming) once it waits only for its locks.

## Left to try

Count it as a close in a merge when it has a lock, and the other store has armed a timed rival for a coin of the parent that it awaited. Two justices for one cheat must both stay free.
