# long-ruled-out-branch-hides-its-payments

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `what_a_relay_has_pruned_crosses_a_ruling`, `carriers_take_a_confirmed_package_to_a_builder_that_cannot_read_its_block`, `what_is_pooled_or_confirmed_behind_such_a_relay_reaches_a_builder_that_has_ruled_it_out`, `a_stranger_s_stale_header_has_nothing_listed_and_an_old_one_is_not_asked_for`, `what_has_confirmed_behind_a_relay_that_nobody_has_dialled_crosses_a_ruling`, `payments_cross_between_builders_that_have_been_apart_for_thirty_blocks`, `a_long_branch_that_is_ruled_out_is_read_and_not_stored`, `the_pool_of_a_relay_that_nobody_has_dialled_crosses_a_ruling`

## Known issue

While `invalidateblock` keeps nodes on different branches for long, a payment that confirms on one side may never reach the other. Leave the courier on, and rule a block out at every builder together.

## Conditions

While `invalidateblock` keeps nodes on different branches, a payment that confirms on one side while they are cut off from each other may never reach the other. That takes a long cut. Either the peers on the confirming side have pruned the block meanwhile, or they are all relays that dialled the other side, and their own has made no block during the other's last 144. It also takes a wallet's node whose courier is off, so leave the courier on, and rule a block out at every builder together.

## Cause

[Crossing a fork](ruled-out-branch-hides-its-payments.md) reads the other side's blocks from the peers that have them, and passes over those that they have pruned.
A stranger's branch must be recent, or it could have every stale block in history read, round and round.

## Tried

At first nothing crossed once the sides had been apart for over 24 blocks, because a longer branch could not be stored: pruning would never have deleted it. That is cured. Such a branch is now
[read without being stored](../../crates/sync/src/blocks/far.rs), a block at a time, and the peer's pool is synced at its own height. Of 1,400 payments 710 were lacking in the test, and now none is.
A relay that has ruled a block out also answers the peers that it dialled at any height, so its pool crosses although they take it for a stranger.

That costs one block in memory, and a restart reads the branch again. A node fetches in vain what a peer offers and its own side has confirmed: all of it from such a relay, and otherwise what is over 24 blocks old.

Then nothing that had confirmed crossed a link which a relay on the confirming side had dialled, since it is a stranger at the other end. The first cure treated strangers like other peers. But one old stale header
then had a node list its last 24 blocks again after each new one, with no ruling anywhere, so it was left out.

That part is cured now. A stranger stays apart only on a recent signed block that is off our chain. Its branch is never stored, each block is read once, and it comes after all other peers. Our own side
is listed for it only while we hold one of those blocks, or if its branch is invalid here. So a bare stale header costs a request.

A stranger that serves a recent stale block which the node never saw has that judged, and the node's own side listed, once. One that shows an invalid block, which takes a ruling or a bad builder, has it listed after each of
the next 144 blocks. Strangers that show another such branch and serve nothing can keep an honest one waiting.

A node without a courier also forgot a package as soon as it had confirmed. That is cured: [carriers take it](../carrying-what-has-confirmed.md) for five more minutes, as the courier does.
It does not help where the carrier has pruned the block. That carrier has neither the transaction nor the coins that it spent, so it cannot check a witness, and the builders would ban it for a forged one.

## Left to try

A node could dial a builder of the other side for the pruned blocks. This was not built. A branch is read oldest first, and from its start after a restart, so new payments would wait for all
its old blocks unless the gaps were tracked too. A relay that keeps a snapshot now prunes such blocks only if they exceed 256 MiB.
