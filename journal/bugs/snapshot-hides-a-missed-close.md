# snapshot-hides-a-missed-close

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** an independent test of pruning nodes
- **Cases:** `close_that_a_snapshot_skips_ends_its_channels_records`
- **Tests:** none

## Known issue

If an old channel closes in a block that a pruning node skips by a snapshot, that channel's packages stay `unknown` and its armed records never end. Abandon them, or keep every block.

## How it showed

A pruning relay had a ladder and an armed justice for a channel of 1,012 blocks' age. Another close confirmed while it was down, and it returned by a snapshot. After 200 more blocks the two were `unknown` and `armed`. Without the snapshot both had ended.

## Cause

The snapshot has left out the spent funding, and unlike in [the fixed form](snapshot-reopens-a-conflicted-record.md) the node has no note of the close. So it cannot tell that funding from one that has yet to confirm. Ending the records on a guess could throw away the justice of a live channel.

## Cures considered

Neither has been built.

- Snapshots could keep what was spent in their last 288 blocks. That changes what the builders sign, so all of them would have to change at one height.
- Before it takes a snapshot, a node could save which of its records' coins its old chain had at the fork. That needs a new stored format, and does not help a node that has lost its chain.
