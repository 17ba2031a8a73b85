# account-publishes-anothers-refused-transaction

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_publish_anothers_refused_transaction`
- **Tests:** `nobody_can_publish_what_another_owner_was_refused`, `many_accounts_floods_are_bounded_and_push_out_nobody_who_has_less`

## How it showed

An account that knows only a txid can have the node publish, and then read, what another account was refused. Alice's commitment gets `min relay fee not met` from `sendrawtransaction`, so "nothing was saved". She arms the next state in her slot, which succeeds, and revokes the old one. Her partner Mallory submits only a child of its anchor. That succeeds, and the revoked commitment confirms, which forfeits the channel. Alice's status of it is -5. A refused payment can be cashed in the same way after it was paid again from another coin. It happens at a lone node and at a gateway. It breaks "an account sees only its own" and "a refusal changes nothing".

## Cause

The node had one memory of refused parents for all accounts, so any account's child was paired with any other's parent. Each refused child also renewed the parent's ten minutes. f7429a71 has no accounts.

## Fix

[Each owner has its own memory](../pairing.md), and a refused child renews nothing.

## Cost

A parent and its child must come from one account, within ten minutes of the parent's own refusal. Named accounts can take 64 MiB of memory together, where they shared 8 MiB with account 0.
