# relay-stays-a-block-behind-a-pruning-peer

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the property that judges relays against the true chain
- **Cases:** none
- **Tests:** `a_relay_gets_the_last_blocks_from_a_peer_that_prunes`

## Known issue

After outages, a relay whose only source of blocks prunes can stay one or two blocks behind while no new block comes. It says that it is stale, so give it another peer.

## How it showed

In 10 of 2,000 histories of [the property](../standing.md), a relay had every header and lacked one or two blocks. It still did 50 minutes later. Its only source pruned, and had the tip. It has not been shown on real processes.

## Cause

Not confirmed. A peer that has just taken a snapshot has none of the last blocks, and may not say so again once it has fetched them. `Need::find` seeks a snapshot only from three blocks behind, since it takes every node to keep its last two. No cure has been tried.
