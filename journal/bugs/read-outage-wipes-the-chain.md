# read-outage-wipes-the-chain

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_chain_that_cannot_be_read_is_kept_until_a_peer_sends_blocks`

## How it showed

A disk gave no reads for as long as a node took to stop and start. That start deleted the whole chain, which was sound, and may have been the network's only one.

## Cause

Coins that were [still unreadable after a restart](read-error-aborts-the-node.md) were taken for damaged, and a supervisor restarts a node within seconds.

## Fix

The node still goes on without its chain. But the files stay, and no commit succeeds, until one brings blocks from a peer: one that the old chain had, or several at once. Each start meanwhile tries to read the old chain again.

## Cost

A builder with a bad sector among its coins, and no peer that has the first blocks, signs nothing until the operator empties `chain/`. A peer's first blocks are taken as a sign that it has the rest.
