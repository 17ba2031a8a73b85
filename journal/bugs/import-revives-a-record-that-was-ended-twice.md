# import-revives-a-record-that-was-ended-twice

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_payment_that_was_saved_and_ended_on_two_disks_stays_ended_in_any_order_and_after_a_salvage`, `seeds_that_once_failed_pass`

## How it showed

In [ten million steps of the model](../runs/ladders.md). A ladder was abandoned, its disk was emptied, and it was submitted again and replaced. An old backup then brought it back to life (seed 27887).
In another history, a live copy came back with the deadline of the replaced one (46497).

## Cause

An import was merged with the copy that was there before anything was asked about it. The merged record belonged to two calls, and each ending had seen only one.

## Fix

If neither copy has seen the other, the import is first judged alone. An abandoned one then adds no live call, and the terms are those of the copy that has not ended.

## Cost

One more search for such an import. [Other orders and endings](copies-ended-apart-come-back-together.md) needed another fix.
