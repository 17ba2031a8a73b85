# merge-frees-a-close-of-a-disarmed-channel

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for disputed closes](disputed-close-without-a-slot-still-fires.md)
- **Cases:** `merge_holds_a_close_whose_channel_the_other_store_has_disarmed`
- **Tests:** none

## Known issue

A merge leaves a close free although the other store has disarmed its channel, if the node was not told its `funding`. Name `funding` in every arming.

## How it showed

The manual says that a close or timed record which the other store has ended is held. The node armed a timed close without `funding`. The other store armed the same with it, and then got `abandonarmed`. The merge exited with 0 and listed nothing, and the builder got the close. It did so too when both had it in a slot, and when the other store had gone on to a later state before the disarming. With `funding` at both, it was held.

## Cause

By the code: the tombstone mentions only `Subject::Channel`, and a row without `funding` mentions that outpoint only as `Subject::Coin`. So `doubted` in `merge/amendments.rs` never sees the two together.

## Left to try

Let an unseen disarming of a channel doubt each timed record that spends that outpoint.
