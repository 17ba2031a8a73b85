# snapshot-reopens-a-conflicted-record

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** an independent test of pruning nodes
- **Cases:** `close_that_was_seen_outlasts_a_snapshot`, `confirmed_package_outlasts_a_snapshot_that_forgets_its_parent`, `spend_in_a_kept_block_is_found_after_a_snapshot`
- **Tests:** `a_settled_record_stays_so_when_a_snapshot_forgets_its_parent`

## How it showed

A pruning relay had a ladder that was `conflicted`, since another close of an old channel had confirmed. A reorganization that left that close alone made the relay restart from a snapshot. The ladder became `unknown`, never ended, and kept three alerts firing.

Two more forms showed in the cases written for the fix. The channel's armed justice never ended. A `confirmed` package became `unknown` if one of its members had confirmed long before the rest.

## Cause

A snapshot leaves out a fully spent transaction that was made 288 blocks ago, however lately it was spent. That is every real channel's funding. The node judged its records afresh, and took the funding for a transaction that the chain never had.

## Fix

What a node has seen in a block stands for as long as that block does. A conflicted record and an armed row already kept the block of the spend on disk, to count its depth. Now that note also decides, wherever the chain may have forgotten the coin. The abandonment of an armed record goes by the same rule, though no test shows that form.

A transaction also counts as confirmed if a descendant in its record is.

A snapshot could instead keep whatever was spent lately. But it holds no heights of spends, and builders of two releases would then sign different snapshots.

[A close that the node never saw](snapshot-hides-a-missed-close.md) took a stored note.

`gettxspendingprevout` was suspected of giving -1 for a spend in a block that the node keeps. It does not: a pruning node keeps only blocks above its snapshot, and the snapshot has every coin that they spend. The third case shows that, and passed before the fix too.

## Cost

By reasoning, one more read of the store for a record that lacks an ancestor, and for an armed row whose funding is no coin. No format changes.
