# repeated-payment-ends-an-armed-sweep

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_repeat_of_an_older_payment_does_not_end_an_armed_sweep`
- **Tests:** none

## Known issue

Sending a pending payment again deletes a timelocked sweep that was armed later with the same fee coin.

## Conditions

A payment of 5,000 sat is pooled. The wallet then arms a timelocked ladder, from 1,000 to 128,000 sat, whose fee coin is that payment's coin. When the lock ends, the ladder outbids the payment. But if the wallet has sent the same payment again meanwhile, the ladder's status is -5 and no rung is ever sent, although a repeat is promised to do no harm.

This is a form of [armed-justice-is-dropped-for-an-older-payment](armed-justice-is-dropped-for-an-older-payment.md) that its fix misses. 5c6418f6 loses the ladder too, when its lock ends.

## Cause

A repeat raises the payment's stamp above the arming's. `may_be_ended_by` (`crates/saved/src/calls/firing.rs`) spares an armed record from a mere spend of its fee coin only through `awaited`, which is empty if no parent was missing. The payment then need only beat the first rung.

## Cure

Let a record end an armed one only if it was first saved after the arming. For a record that awaits no parent, also require that the bump spend all its coins, since the node cannot tell which is the fee coin. This was not tried.
