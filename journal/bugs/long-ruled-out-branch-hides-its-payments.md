# long-ruled-out-branch-hides-its-payments

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `what_has_confirmed_behind_a_relay_that_nobody_has_dialled_crosses_a_ruling`, `payments_cross_between_builders_that_have_been_apart_for_thirty_blocks`, `a_long_branch_that_is_ruled_out_is_read_and_not_stored`, `the_pool_of_a_relay_that_nobody_has_dialled_crosses_a_ruling`

## Known issue

While `invalidateblock` keeps nodes on different branches, a payment that confirms on one side while they are cut off from each other may never reach the other. That happens if every link between them was dialled by a relay on the confirming side, or if the peers there have pruned the block. A pooled one may not cross either, if those relays are not the ones that ruled. It takes a wallet's node whose courier is off, so leave the courier on, and rule a block out at every builder together.

## Cause

[Crossing a fork](ruled-out-branch-hides-its-payments.md) reads the other side's blocks, and syncs with its pool at its height. Neither is done for a stranger that stays apart, since any of them can claim an old tip.

## Tried

At first nothing crossed once the sides had been apart for over 24 blocks, because a longer branch could not be stored: pruning would never have deleted it. That is cured. Such a branch is now
[read without being stored](../../crates/relay/src/blocks/far.rs), a block at a time, and the peer's pool is synced at its own height. Of 1,400 payments 710 were lacking in the test, and now none is.
A relay that has ruled a block out also answers the peers that it dialled at any height, so its pool crosses although they take it for a stranger.

That costs one block in memory, and a restart reads the branch again. A node fetches in vain what a peer offers and its own side has confirmed: all of it from such a relay, and otherwise what is over 24 blocks old.

Reading strangers' branches too was built, and made the last test pass. But one old stale header from a stranger, who served nothing, then had the node list its last 24 blocks again after each
new one. That is up to a million transactions a minute, at any node, with no ruling anywhere. It was left out.
