# late-builder-raises-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `builder_that_is_late_for_a_block_raises_no_ladder`
- **Tests:** `a_builder_that_lacks_a_block_raises_no_ladder`, `a_rival_that_outlives_the_block_is_outbid_without_waiting_for_a_regular_heartbeat`, `most_builders_are_heeded_in_the_end_although_they_never_get_the_block`

## How it showed

A block conflicts a pooled rival of 100,000 sat. One builder of three is late for it, and refuses the ladder's first rung. The ladder pays 128,000 sat where 1,000 would do.

## Cause

A refusal names no tip, and `heed_builders` took one from any.

## Fix

Each refusal is kept with the height that its builder's heartbeats had named by then. A ladder is told only of those from the node's own height or above (`crates/delivery/src/sender/tallies.rs`). For any other, the node asks that builder for a heartbeat, and sends the rung again once the builder is there. A status still lists every refusal.

If most builders stay below the node for 10 s, their height counts instead. They may have lost or ruled out the block, and the next one comes from their pools.

Putting the tip into the refusal would be exact, but nodes of 5c6418f6 could not read it. So by reading, one race is left: a heartbeat that comes by gossip can overtake a refusal on a slow courier link.

## Cost

By reasoning, a true climb just after a block can take two more round trips, and the rung is sent to that builder twice. No format changes.
