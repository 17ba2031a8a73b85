# two-pruned-relays-carry-no-branch

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_row_of_pruned_relays_carries_blocks_between_builders`, `a_pruned_relay_turns_to_a_builder_for_one_that_is_stuck`, `a_row_of_pruned_relays_brings_a_builder_to_the_tip_and_fetches_no_old_block`

## How it showed

Two builders were cut off from each other, with two pruning relays in a row between them. The one that was behind could not get the blocks that those had pruned,
and lacked what spent from them until the builders met again.

## Cause

A relay [fetched pruned blocks again](unservable-branch-stops-builders.md) only for a builder, only from a peer that had them, and only if 256 MiB of them took the builder past its own tip.
Doing it for other relays would have let any stranger make a whole network download its chain again.

## Fix

A builder that cannot get its next block signs a plea, which names the last block that it has of the better branch. A relay that has no peer with the blocks
hands the plea to one peer: the first that showed it its tip, which leads back to a builder. Each relay on that path fetches up to 64 blocks, and says which it holds. The builder stores
them even while they are below its own tip, and pleads for the next.

A relay takes each plea once, so none goes round a circle. It takes none that is ten minutes older than its chain, or that goes back below one of the last ten minutes.
If a plea brings nothing for 20 s, the next goes to other peers. A row of six relays now carries 100 blocks within the test's 30 s.

The first try had the relay dial the published builders and the bootstrap nodes. That stays, but it helps only where one of those can be reached.

## Cost

Two messages in revision 2. An older node on the path ends it, and an older builder gets only the help that it had. Each relay on the path holds up to 256 MiB.

A peer that is handed a plea can swallow it, which costs 20 s, or serve the blocks slowly. Strangers get every other turn at most. It can also show the plea to other relays, and a lying builder can sign any.
Each of those relays then fetches blocks, [within a bound](pleas-have-the-chain-fetched-for-nothing.md).

The first version also [failed with large blocks](large-blocks-do-not-cross-pruned-relays.md), and [a stranger could silence it](stranger-silences-a-plea.md).

## Later

No relay fetches pruned blocks again any more, and pleas are gone. A relay hands over its [snapshot](../snapshots.md) and the blocks that follow it.
Where no side has most builders, that carries [256 MiB of blocks](../../docs/limits.md#outages) beyond those that the relays would keep.
