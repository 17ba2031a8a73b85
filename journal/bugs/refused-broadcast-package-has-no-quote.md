# refused-broadcast-package-has-no-quote

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent tests of clients and connectors, as a lead
- **Cases:** `refused_broadcast_package_has_its_quote`
- **Tests:** `refused_broadcast_package_has_its_quote`

## How it showed

A refused `broadcast_package` had no `shortfall_sat` unless `verbose` was set, although the manual sent wallets to the refusal.

## Cause

The protocol makes that a result and no error, so it had no `data`. The server copied only the protocol's own fields.

## Fix

The result also has the node's `refusal`.

## Cost

The result has one field that the protocol does not name.
