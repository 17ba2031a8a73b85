# armed-justice-is-dropped-for-an-older-payment

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent check of a record against the promises
- **Cases:** `arming_again_outlasts_an_earlier_payment_from_its_fee_coin`
- **Tests:** `a_payment_from_its_fee_coin_does_not_end_a_justice`, `a_bump_ends_an_armed_ladder_at_once_and_in_every_restore_until_it_is_armed_again`, `arming_again_outlasts_an_earlier_payment_from_its_fee_coin`

## How it showed

A wallet armed a justice, spent its fee coin in a payment, and armed the justice again. The status was `armed` until the cheat confirmed. Then the record was deleted, with no event.

## Cause

An exact repeat changed nothing, so the payment still counted as the later call. And nothing asked whether a call had ended an armed record until that fired.

## Fix

A repeat raises the arming's stamp, as [the design](../stamped-rows.md) says. A bump ends an armed record when it is saved, with an event, and the status asks the same function as the firing.

That alone could not work here. A justice's fee is unknown while its cheat is missing, so the node cannot tell whether a payment outbids it. So a bump ends an armed record only if it also spends from each parent that was missing. A payment from the fee coin is only a rival, which the fired ladder outbids.

## Cost

A justice can now displace its own wallet's later payment, as a rival would. A row that sleeps on a lock takes a word of memory for each coin that it spends. Neither was measured.
