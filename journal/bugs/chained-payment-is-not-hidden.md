# chained-payment-is-not-hidden

- **State:** fixed
- **Rank:** 3
- **Kind:** security
- **Found by:** a trace of the hostile benchmark
- **Cases:** none
- **Tests:** `a_payment_with_an_unconfirmed_parent_is_hidden_too`

## Conditions

A payment spent an unconfirmed output. Its node announced it at once, which showed its neighbours where it came from. No release hid payments from gossip at all.

## Fix

The node hid the parcel's last transaction, which is an ancestor. It now hides the first.
