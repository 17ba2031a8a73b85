# damaged-read-only-chain-stops-the-node

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `damaged_coins_on_a_read_only_disk_stop_no_rebroadcast`
- **Tests:** `damaged_coins_call_for_no_restart_while_the_disk_cannot_be_written`, `a_node_with_damaged_coins_saves_offers_and_climbs_until_it_has_new_ones`

## How it showed

On a read-only disk with damage among its coins, a node stopped a moment after each start, and so rebroadcast nothing.

## Cause

A node that meets damaged coins stops, and leaves word on the disk for its next start. A read-only disk takes none.

## Fix

If the disk takes no word, the node runs its own command again at once, with the word in its environment. If the disk then still takes none, the chain reads as empty and is never written, so a disk that was only away loses nothing.

A first try made that decision when the main loop ended. The case showed that a read on the main loop aborts the process before that. Checking all the coins at each start on a read-only disk was rejected, since it would hold up every sound node's rebroadcast.

## Cost

Such a node is like one with an empty disk that takes no block. It follows its peers in memory as far as that goes, and signs nothing, until the disk is mended and it is restarted. With nobody to ask it answered from height 0, and [now waits](damaged-coins-cost-every-block.md). The upgrade of a directory of e160449 still needs a disk that can be written, as that program did to run at all. It fails with an error, and loses nothing.

## Later

That restart is gone. The node [goes on with its damaged coins](damaged-chain-ends-the-process.md) until the disk can be written.
