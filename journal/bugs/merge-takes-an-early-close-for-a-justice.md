# merge-takes-an-early-close-for-a-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for disputed closes](disputed-close-without-a-slot-still-fires.md)
- **Cases:** `merge_holds_a_disputed_close_that_is_older_than_its_funding`
- **Tests:** `a_close_that_names_nothing_is_held_once_the_other_store_names_or_contests_its_coin`, `two_justices_for_one_cheat_stay_free`

## How it showed

The node armed state 41 before the funding transaction was sent. That confirmed, and the other store armed 42. The merge exited with 0 and listed nothing, and the builder got 41. It was held if it had been armed after the funding, or had named that.

## Cause

By the code: a row that awaited a parent, and has neither a slot nor `funding`, is a `Kind::Guard` in `merge/history.rs`. `doubted` looks only at a `Kind::Close`. A single store does [take such a record for a close](../../docs/spec.md#watching-and-arming) once it waits only for its locks.

## Fix

In a merge, an arming without `funding` counts as a close if either store names its awaited coin as a funding. So it does if its lock time had yet to end at its arming, and either store has a timed spend of that coin armed.

## Cost

Two states that were both armed before their funding existed, and name nothing, still pass for justices. One store takes both of those too.
