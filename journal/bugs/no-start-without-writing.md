# no-start-without-writing

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `full_disk_at_a_restart_does_not_stop_rebroadcasts`, `a_node_that_cannot_write_still_offers_what_it_saved`
- **Tests:** `a_store_that_cannot_be_written_opens_and_goes_on_once_it_can`, `a_damaged_store_that_cannot_be_written_opens_empty`, `a_read_only_disk_gives_its_records_and_takes_none`, `the_last_cookie_serves_if_no_new_one_can_be_written`

## How it showed

On a full disk a node with the default settings exited at each start, and on a read-only disk any node did. Nothing that it had saved was sent again.

## Cause

The cookie needed a new file. Both stores opened their files for writing, and synced them.

## Fix

If no cookie can be written, the last one serves. The chain's store opens for reading, and each commit opens what it writes. On a read-only disk the saved packages open for reading, and their writes fail with `storage-failed`.

At first a start that found the chain damaged still had to delete its log, although damage is what makes a disk read-only. It now reads the log as empty, and the first commit that succeeds clears the rest away.

## Cost

At first a disk that was mounted for writing again [needed a restart](remounted-disk-saves-nothing.md). Coins that prove damaged later were [a bug of their own](damaged-read-only-chain-stops-the-node.md).
