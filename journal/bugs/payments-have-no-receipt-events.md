# payments-have-no-receipt-events

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of connectors
- **Cases:** `a_builders_refusal_of_a_payment_is_an_event`
- **Tests:** `a_payment_s_refusals_and_its_delivery_are_events`, `a_sole_builder_tells_its_wallet_of_delivery`, `a_builders_refusal_of_a_payment_is_an_event`

## How it showed

- **Steps:** Call `sendrawtransaction` with a fee that the builder refuses.
- **Expected:** `builder-refused`, as after `submitpackage`.
- **Got:** Only `saved`, though the status has the refusal. A payment gets no `delivered` either. It does get `displaced`, so a wallet takes the silence for calm.

## Cause

`crates/saved/src/wakeups.rs:115`. Lines are those of 5c6418f6.

## Fix

Receipts make the same events for every record. A payment gets `builder-refused` and `delivered`, and a network's only builder tells `delivered` too.

The node also kept only one piece of news for each parcel until it could tell it. So of several refusals that came while it was not ready, one was told. It now keeps one for each builder, and drops any that a later answer has overtaken. That part was found by reading, and has no test of its own.

## Cost

Reasoned: a payment makes one more event, so a stream can be resumed after somewhat fewer payments. A sole builder keeps a parcel for each record in memory, as other nodes do.
