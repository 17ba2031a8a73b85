# full-disk-cannot-free-itself

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `full_disk_is_freed_by_keep_bytes`, `full_disk_of_ended_records_comes_back`, `keep_bytes_is_ignored_while_catching_up_from_a_stale_tip`
- **Tests:** `pruned_blocks_can_go_before_a_commit_says_so`, `a_full_disk_takes_deletions_and_then_records_again`, `a_limit_in_bytes_counts_stale_blocks_and_spares_only_what_is_needed`, `blocks_are_not_fetched_far_ahead_of_a_tip_that_must_prune_them`

## How it showed

Once its disk had filled, a relay kept 12 MB of blocks under a limit of 2 MB. A disk of saved packages stayed full after every record had ended. And a relay that came back on an undone block kept all that it had missed.

## Cause

Deleting needed a write first. An undone block that records had yet to see kept every block above it too, and blocks were fetched however far the tip lagged.

## Fix

When a commit fails, the blocks that it prunes are deleted anyway, which is safe now that a start puts up with a missing block. The saved packages keep a reserve that only deletions and cleaning may use (`saved/reserve.rs`).

Only stale blocks are kept for the records' sake. An undone block that is active again can be pruned, since whoever reads it holds it open. Fetching waits while the blocks ahead of the tip exceed `keep_bytes`, or 4 MiB.

## Cost

Saved packages of over 4 MiB set aside 4 MiB and a sixteenth of their size, on Linux, where the file system can. A relay with a small `keep_bytes` does not fetch one large block while it validates another.
