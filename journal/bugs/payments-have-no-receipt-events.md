# payments-have-no-receipt-events

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of connectors
- **Cases:** `a_builders_refusal_of_a_payment_is_an_event`
- **Tests:** none

## Known issue

A payment by `sendrawtransaction` gets no `builder-refused` event when a builder refuses it.

## How it showed

- **Steps:** Call `sendrawtransaction` with a fee that the builder refuses.
- **Expected:** `builder-refused`, as after `submitpackage`.
- **Got:** Only `saved`, though the status has the refusal. A payment gets no `delivered` either. It does get `displaced`, so a wallet takes the silence for calm.

## Cause

`crates/saved/src/wakeups.rs:115`. Lines are those of 5c6418f6.
