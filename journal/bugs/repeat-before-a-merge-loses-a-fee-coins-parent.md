# repeat-before-a-merge-loses-a-fee-coins-parent

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of [the shared ancestors](arming-without-room-for-its-ancestors-sleeps.md)
- **Cases:** `restored_justice_keeps_its_fee_coin_although_its_wallet_has_armed_it_again`
- **Tests:** none

## Known issue

If a justice is armed again at a new node while its fee coin's parent is evicted, it never fires after the merge, and is not in `listatrisk`. Submit an unconfirmed fee coin's transaction to the same node.

## How it showed

A justice was armed while its fee coin's parent was pooled. That was evicted, and the node was backed up and lost. The wallet repeated its arming at the new node, and the backup was merged. The cheat confirmed, and the justice stayed `armed` with no alarm. Without the repeat it fired.

## Cause

By the code: the repeat awaits the evicted parent, and `Armed::follow` drops a loan that the earlier arming awaited. An awaited parent also keeps a row out of `listatrisk`.

An arming never looks in its owner's borrowed rows either. So a channel's next state or justice that spends the same evicted coin awaits it too. The manual asks that such a parent be saved or pooled, but the call succeeds and nothing warns of it.

## Left to try

Let a loan of either arming win over the other's wait, unless that transaction spends the `funding`. Let an arming borrow what its owner's rows already lend.
