# repeated-payment-ends-an-armed-sweep

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_repeat_of_an_older_payment_does_not_end_an_armed_sweep`
- **Tests:** `neither_a_repeat_nor_a_payment_from_its_fee_coin_ends_a_sweep`, `a_repeat_of_an_older_payment_does_not_end_an_armed_sweep`

## How it showed

A payment of 5,000 sat is pooled. The wallet then arms a timelocked ladder, from 1,000 to 128,000 sat, whose fee coin is that payment's coin. When the lock ends, the ladder outbids the payment. But if the wallet has sent the same payment again meanwhile, the ladder's status is -5 and no rung is ever sent, although a repeat is promised to do no harm.

This is a form of [armed-justice-is-dropped-for-an-older-payment](armed-justice-is-dropped-for-an-older-payment.md) that its fix misses. 5c6418f6 loses the ladder too, when its lock ends.

## Cause

A repeat raised the payment's stamp above the arming's. Only a missing parent spared an armed record from a mere spend of its fee coin, and a timelocked sweep has none. The payment then only had to beat the first rung.

## Fix

A repeat remembers the stamp of its first call, and ends an armed record only if that came after the arming. If the record awaits no parent, the node cannot tell which coin is at stake, so a bump must spend all the coins of its first rung. A new payment from the fee coin is thus only a rival too. Both rules are in `Record::may_end_armed`.

## Cost

A repeat takes 10 bytes more, under the new tag 11. A member of 5c6418f6 stops applying the log at such an entry until it is upgraded. A bump that leaves out one of the coins no longer ends an armed record, so its wallet must abandon that. Nothing was measured.
