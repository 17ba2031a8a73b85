# lost-blocks-stop-the-builders

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `builders_that_lose_the_only_whole_chains_come_back_unaided`, `builders_that_lose_their_chains_go_on_from_a_pruned_relays_snapshot`, `a_builder_that_goes_on_without_lost_blocks_is_offered_the_rescues_that_they_held`, `a_rescue_that_lost_blocks_had_conflicted_is_offered`, `a_rescue_is_offered_with_the_parent_that_lost_blocks_held`, `a_payment_that_lost_blocks_held_is_offered`, `an_abandoned_rescue_that_lost_blocks_held_is_not_offered`

## How it showed

If every builder loses its chain and every relay prunes, no node has the early blocks, so the builders answer -28 for ever and nothing confirms. Keep every block on some relays. Otherwise restore a builder's `chain/` from a copy, or call `assumeready` on one, which gives up the old chain.

## Cause

A node catches up only by validating every block, and cannot take a pruned peer's coins. The relays show a tip that the builders can never reach.
At 33d1d67 they gave up after a minute and built on an empty chain, which was [a wrong answer](ready-without-evidence.md).

The `lost-chain` profile of the [promise check](../runs/promises.md) shows it in every run, and breaks nothing else. The error says that blocks are lacking, and what to do.

What could be cured was the time after `assumeready`. A rescue that had confirmed in the lost blocks was offered to nobody until the new chain overtook the old, by when its deadline could have passed. Now a relay
that sees most builders stay below its tip for 10 s offers them its records as they stand without the blocks above the fork: 16,384 at most, which is what the courier keeps, and rescues before payments.
Those builders so learn where the payments began, as they do whenever gossip fails. A ladder is offered at the rung that it has, and climbs again only after the reorganization.

The first version offered only confirmed packages, and those without the parents that the lost blocks had held, so that a builder refused them. It also offered packages that their wallets had abandoned.

## Fix

We had argued that no fix was possible, since no header commits to the coins and a relay's could be forged. The builders now sign a [snapshot](../snapshots.md) of them, which pruning relays keep
with those signatures. A builder that can get no blocks for 3 s takes it, and then the blocks that follow it. `assumeready` is left for a network whose relays keep no snapshot.

## Cost

The old blocks stay lost, so those builders answer as pruned nodes do. They do not find a transaction that is over 288 blocks older than the snapshot and has no unspent output.
