# snapshot-hides-a-missed-close

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** an independent test of pruning nodes
- **Cases:** `close_that_a_snapshot_skips_ends_its_channels_records`
- **Tests:** `a_skipped_close_ends_its_channels_records_and_no_others`, `a_funding_whose_block_was_undone_is_not_taken_for_spent`

## How it showed

A pruning relay had a ladder and an armed justice for a channel of 1,012 blocks' age. Another close confirmed while it was down, and it returned by a snapshot. After 200 more blocks the two were `unknown` and `armed`. Without the snapshot both had ended.

## Cause

The snapshot has left out the spent funding, and unlike in [the fixed form](snapshot-reopens-a-conflicted-record.md) the node has no note of the close. So it cannot tell that funding from one that has yet to confirm. Ending the records on a guess could throw away the justice of a live channel.

## Fix

A record notes which of its coins the chain has when it is saved, each with the block that made it, and an armed row does so for its funding (`crates/saved/src/disk/sightings.rs`). While that block is in the chain, the coin's absence is a spend. The note goes with the record, so it holds after a lost chain, in a backup and at every member. One row's note ends all of its channel's rows, such as those from before the funding confirmed.

If the record was saved within the 288 blocks that the snapshot remembers, the spender is another transaction, and the record is `conflicted`. After a longer absence the spender may be the record itself. It is then `unknown`, since a wallet might pay again for `conflicted`, but it ends as a settled record does.

| Option | Why not |
|---|---|
| Snapshots keep what was spent in their last 288 blocks | All builders would have to change what they sign at one height, and a longer absence is the usual one. |
| Note the coins just before taking a snapshot | It reads every record, and does not help a node that has lost its chain. |
| Store nothing: a parent that a record does not carry had over six confirmations | That is a guess after a deep reorganization, or where ancestors did not fit. An armed row implies nothing. |
| One note for the record, of the tip | The case's own reorganization undoes that block. |
| A finding beside each armed row | Every start would read every row. |

A member of f7429a71 stops at a record with this note. So later members say what they are when a link opens, and a group makes no note while it knows of an earlier one.

## Cost

A record grows by 7 bytes, and by 12 for each of its first 64 coins. An armed row grows by 17. By reasoning, a call looks up each coin once more, in the cache.

Some records have no note, and stay as they were: those of earlier releases, those that a group saved during its upgrade, and a channel's armed rows if all were armed before its funding confirmed.
