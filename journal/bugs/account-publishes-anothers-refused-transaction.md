# account-publishes-anothers-refused-transaction

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_publish_anothers_refused_transaction`
- **Tests:** none

## Known issue

One account can publish a transaction that another was refused for its fee in the last ten minutes.

## How it showed

An account that knows only a txid can have the node publish, and then read, what another account was refused. Alice's commitment gets `min relay fee not met` from `sendrawtransaction`, so "nothing was saved". She arms the next state in her slot, which succeeds, and revokes the old one. Her partner Mallory submits only a child of its anchor. That succeeds, and the revoked commitment confirms, which forfeits the channel. Alice's status of it is -5. A refused payment can be cashed in the same way after it was paid again from another coin. It happens at a lone node and at a gateway. It breaks "an account sees only its own" and "a refusal changes nothing".

## Cause

`saved/src/calls/mod.rs` has one memory of refused parents for all accounts. Proven. By reading, each refused child renews the parent's ten minutes (`saved/src/calls/pairing.rs`), so Mallory can keep it for as long as she likes. The journal says that this memory is shared, but only as a cause of delay, and the manual does not. Key it by account. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
