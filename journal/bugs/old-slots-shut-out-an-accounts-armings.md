# old-slots-shut-out-an-accounts-armings

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of honest use after [accounts were charged](../charges.md)
- **Cases:** `an_account_that_has_disarmed_every_channel_can_arm_a_justice`
- **Tests:** `old_slots_refuse_only_a_new_slot`

## How it showed

An account with an armed quota of 256 KiB armed and disarmed 4,100 channels, each in its own slot. With no record left, a justice got `storage-failed`. The refusal blamed "settled records", of which it had none, and told it to "end what it no longer needs". The manual does not say that a slot is charged for good. By arithmetic 1 MB lasts for 15,600 slots, and the default for four million.

It is a regression: d8508d99 arms the justice.

## Cause

`saved/src/watch/census.rs` counts 128 bytes for each slot's mark as unpaid, and marks are never removed. `account/charge.rs` then refuses every new arming, also one without a slot.

## Fix

[The past refuses only what would add to it](../charges.md#what-the-past-may-refuse). Marks refuse only a new slot, in words that say so, and the specification gives their price.

## Cost

An account still has one slot for each 64 bytes of its armed quota, for good. One that has shown no state can be used again.
