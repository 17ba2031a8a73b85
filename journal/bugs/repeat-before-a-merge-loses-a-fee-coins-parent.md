# repeat-before-a-merge-loses-a-fee-coins-parent

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the shared ancestors](arming-without-room-for-its-ancestors-sleeps.md)
- **Cases:** `restored_justice_keeps_its_fee_coin_although_its_wallet_has_armed_it_again`
- **Tests:** `a_justice_keeps_the_fee_parent_that_either_store_had_pooled`, `a_next_record_borrows_a_fee_coins_parent_that_has_been_evicted_since_the_last`

## How it showed

A justice was armed while its fee coin's parent was pooled. That was evicted, and the node was backed up and lost. The wallet repeated its arming at the new node, and the backup was merged. The cheat confirmed, and the justice stayed `armed` with no alarm. Without the repeat it fired.

## Cause

By the code: the repeat awaits the evicted parent, and `Armed::follow` drops a loan that the earlier arming awaited. An awaited parent also keeps a row out of `listatrisk`.

An arming never looks in its owner's borrowed rows either. So a channel's next state or justice that spends the same evicted coin awaits it too. The manual asks that such a parent be saved or pooled, but the call succeeds and nothing warns of it.

## Fix

When an import meets a copy, a loan of either wins over the other's wait. And an arming borrows a missing parent that its owner's rows already lend, unless that spends its `funding`.

## Cost

A claim without `funding` may send a commitment that the pool had when another of its owner's records was armed.
