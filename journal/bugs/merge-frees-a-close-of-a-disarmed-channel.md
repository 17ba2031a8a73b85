# merge-frees-a-close-of-a-disarmed-channel

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for disputed closes](disputed-close-without-a-slot-still-fires.md)
- **Cases:** `merge_holds_a_close_whose_channel_the_other_store_has_disarmed`
- **Tests:** `a_close_that_names_nothing_is_held_once_the_other_store_names_or_contests_its_coin`

## How it showed

The manual says that a close or timed record which the other store has ended is held. The node armed a timed close without `funding`. The other store armed the same with it, and then got `abandonarmed`. The merge exited with 0 and listed nothing, and the builder got the close. It did so too when both had it in a slot, and when the other store had gone on to a later state before the disarming. With `funding` at both, it was held.

## Cause

By the code: the tombstone mentions only `Subject::Channel`, and a row without `funding` mentions that outpoint only as `Subject::Coin`. So `doubted` in `merge/amendments.rs` never sees the two together.

## Fix

A disarming also mentions its outpoint as a coin, so it doubts each record without `funding` that spends that.

## Cost

Such a record is held although no `abandonarmed` would have ended it.
