# repeat-of-a-payment-ends-a-fired-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of f7429a71 against its promises
- **Cases:** `a_repeat_of_an_older_payment_does_not_end_a_fired_justice`
- **Tests:** `a_repeat_of_an_older_payment_does_not_end_a_fired_justice`

## How it showed

A payment of 1,500 sat is pooled, and a ladder is armed with that coin as its fee coin. The cheat confirms, and the justice outbids the payment. A reorganization undoes the cheat, so the justice waits for its lock and the payment returns. The wallet sends the payment again. The justice's status becomes -5, and no rung is sent when the cheat confirms again. 5c6418f6 does it too.

## Cause

[An earlier fix](repeated-payment-ends-an-armed-sweep.md) spared only a record that had not fired. For one that had, any call with a higher stamp was later.

## Fix

[The rule for all repeats](repeat-of-a-ladder-ends-its-bump.md).

## Cost

None beyond that rule's.
