# armed-justice-is-dropped-for-an-older-payment

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent check of a record against the promises
- **Cases:** `arming_again_outlasts_an_earlier_payment_from_its_fee_coin`
- **Tests:** none

## Known issue

A justice that is `armed` is deleted when the cheat confirms.

## How it showed

- **Steps:** Arm a justice ladder that has a fee coin. Spend that coin in a payment that pays more than the first rung. Abandon the payment, and restart, so that no pool has it. Arm the same ladder again. The answer is `success`, and the status is `armed`. Confirm the cheat.
- **Expected:** The justice is pooled. It is, if the first arming is left out.
- **Got:** The record is deleted when the cheat confirms. There is no event, and the status is -5. The justice is valid, and nobody offers it.

## Cause

An exact repeat keeps the old row's serial (`crates/saved/src/watch/draft.rs:187`). So the payment still counts as later than the arming. `Fired::bodies` lets it supersede the record as that fires (`crates/saved/src/calls/firing.rs:86`), and `is_settled` then removes the row. Lines are those of 5c6418f6.
