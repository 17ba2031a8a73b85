# repeat-hides-a-beaten-payment

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model of twin nodes
- **Cases:** none
- **Tests:** `a_repeat_does_not_hide_a_beaten_payment_from_the_rungs_that_are_not_shown`, `seeds_that_once_failed_pass`

## How it showed

In seed 11363 of `twins_offer_the_same`, one rung of a ladder spent a payment that was then bumped. The twin that got the ladder again still counted on that rung, and so would have offered the beaten payment.

## Cause

A record learns of a beaten ancestor when it is reconciled, and only if the bump is later than the record. A repeat before then gave the record a later stamp.

## Fix

The bump is compared with the first of the record's repeats.

## Cost

None. As before, the wallet must submit the payment itself to have it offered again.
