# restored-group-climbs-no-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of the manual's recovery of a group, as printed
- **Cases:** `justice_climbs_in_a_restored_group_while_wallets_repeat_their_calls`
- **Tests:** `justice_climbs_in_a_restored_group_while_wallets_repeat_their_calls`

## How it showed

All three members were emptied and started, the backup was restored, and the wallet armed its justice again. The cheat confirmed, and the justice fired at 2,000 sat. A rival of 9,000 sat then confirmed 25 s later, although the ladder reaches 256,000. After `markcomplete` it climbs at once. The manual puts that call last, once wallets have repeated theirs, and says that "justices go on".

A lone node climbs in the same steps, and so does a group of d8508d99. So this came with [the witness](../witness.md).

## Cause

By the code: `Saved::accuse` in `saved/src/lib.rs` sets the mark with the position `u64::MAX`, so the reconciler doubts every ladder, however late it was saved. A lone node's mark has the position of its loss.

## Fix

An accusation holds closes, and doubts no ladder.

## Cost

After a rollback of every member, an old ladder can outbid its wallet's lost bump, as in d8508d99. That costs only a fee that the wallet has signed.
