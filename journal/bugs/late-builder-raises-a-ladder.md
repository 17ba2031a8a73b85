# late-builder-raises-a-ladder

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `builder_that_is_late_for_a_block_raises_no_ladder`
- **Tests:** none

## Known issue

A ladder that you submit just after a block can outbid a rival that the block has ended, if a builder has yet to get that block.

## How it showed

A block conflicts a pooled rival of 100,000 sat. One builder of three is late for it, and refuses the ladder's first rung. The ladder pays 128,000 sat where 1,000 would do. It is a form of [late-follower-raises-a-ladder](late-follower-raises-a-ladder.md).

## Cause

`heed_builders` in `crates/saved/src/ladder/climb.rs` takes a refusal from any tip, since a refusal names none. Going by heartbeats would hold back true climbs after every block. No cure has been tried.
