# waiting-record-is-replaced-for-nothing

- **State:** open
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of connectors
- **Cases:** `bumps_of_a_waiting_record_pay_for_their_relay`
- **Tests:** none

## Known issue

At a full relay a bump of one sat ends what the builders hold, and is relayed free.

## How it showed

- **Steps:** Through the Electrum server, broadcast a transaction of 90 kB. Then broadcast 99 others of that size, which spend the same coin and each pay one sat more.
- **Expected:** `insufficient fee` with a quote, as with room in the pool.
- **Got:** All 99 are acknowledged, written, and sent by courier: 9 MB to each builder, for 99 sat. The builder refuses them all. An honest wallet is hurt too. Its bump of one sat is acknowledged, and supersedes the record of the transaction that the builder holds (-5). The node now offers only what the builder refuses.

## Cause

The pool judges replacements, and the record is not in it. `offer_rivals` returns early on a lone node, and in a group asks only for one sat more (`crates/saved/src/calls/unpooled.rs:37`, `:71`). Lines are those of 5c6418f6.
