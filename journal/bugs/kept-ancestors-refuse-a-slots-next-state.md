# kept-ancestors-refuse-a-slots-next-state

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of honest use after [the cure for evicted fee coins](../present-parents.md)
- **Cases:** `an_accounts_next_states_are_taken_although_their_fee_coins_are_unconfirmed`, `a_full_node_takes_a_next_state_whose_fee_coin_is_unconfirmed`
- **Tests:** `an_accounts_next_states_are_taken_although_their_fee_coins_are_unconfirmed`, `a_full_node_takes_a_next_state_whose_fee_coin_is_unconfirmed`

## How it showed

An account with an armed quota of 1 MB had 100 channels in 59,900 bytes. Each armed a next state of the same size, whose fee coin came from somebody's pooled payout of 31 kB. 38 were refused, so their old states stayed armed and could not be revoked. The same account could arm only 31 justices on one such coin. Neither a block nor a repeat gave the room back.

At a node whose own armed quota is full, an ordinary payment with three inputs is enough.

It breaks the promise that a full quota still takes a slot's next state. It is a regression: d8508d99 takes all of these calls.

## Cause

`Arming::vet` in `saved/src/watch/armed.rs` copies the pooled ancestors into each row, and `disk_bytes` counts them. `exceeded_by` in `watch/draft.rs` compares that size with the earlier state's. Nothing drops a copy that has confirmed.

## Fix

A record that fits only without its ancestors is armed without them. Ancestors of over 2 KiB are also left out once half of the account's or the node's quota is in use.

## Cost

Such a record [could sleep after an eviction](arming-without-room-for-its-ancestors-sleeps.md). The cure for that has replaced this one.
