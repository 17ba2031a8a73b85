# relay-stays-a-block-behind-a-pruning-peer

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the property that judges relays against the true chain
- **Cases:** none
- **Tests:** `a_relay_gets_the_last_blocks_from_a_peer_that_prunes`

## How it showed

In 10 of 2,000 histories of [the property](../standing.md), a relay had every header and lacked one or two blocks. It still did 50 minutes later. Its only source pruned, and had the tip. It has not been shown on real processes.

## Cause

A node tells its peers that it has pruned only if that concerns one, and it judged that by height. The relay was as high on a dead branch, and needed the block that had just gone. So it believed that its peer still had the block, and sought no snapshot.

## Fix

A peer is concerned unless the pruned block is on the way to its tip. Two earlier guesses changed nothing for the first failing seed: to tell peers when old blocks come back, and to seek a snapshot for a single block.

## Cost

One more short message for each block, while a peer is on another branch.
