# old-slots-shut-out-an-accounts-armings

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of honest use after [accounts were charged](../charges.md)
- **Cases:** `an_account_that_has_disarmed_every_channel_can_arm_a_justice`
- **Tests:** none

## Known issue

An account that has ever used one slot for each 64 bytes of its `armed_quota_bytes` can arm nothing new, not even a justice, and no call makes room. Raise that quota.

## How it showed

An account with an armed quota of 256 KiB armed and disarmed 4,100 channels, each in its own slot. With no record left, a justice got `storage-failed`. The refusal blamed "settled records", of which it had none, and told it to "end what it no longer needs". The manual does not say that a slot is charged for good. By arithmetic 1 MB lasts for 15,600 slots, and the default for four million.

It is a regression: d8508d99 arms the justice.

## Cause

`saved/src/watch/census.rs` counts 128 bytes for each slot's mark as unpaid, and marks are never removed. `account/charge.rs` then refuses every new arming, also one without a slot.

## What would fix it

To refuse only a new slot for the marks, in words that say so. That was not tried.
