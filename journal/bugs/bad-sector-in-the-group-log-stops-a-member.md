# bad-sector-in-the-group-log-stops-a-member

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `member_with_a_bad_sector_in_its_group_log_starts`, `member_with_a_damaged_group_log_starts_on_a_read_only_disk`
- **Tests:** `a_store_that_must_be_intact_is_damaged_by_an_unreadable_file_and_not_by_a_shortage`, `member_with_a_bad_sector_in_its_group_log_starts`, `member_with_a_damaged_group_log_starts_on_a_read_only_disk`

## How it showed

With one sector of `group/` that gave EIO, every start of the member ended with `0000000000000000.segment cannot be read`. With a flipped bit there, it did not start on a read-only disk.

## Cause

The start replaced a log only for a wrong checksum, and the system reports a bad sector as an error of its own. Replacing the log, or making the first one, also needed a write.

## Fix

A start only reads the log. One that is missing, damaged or unreadable counts as empty, and the member's first write makes a new one. If that write fails, it is tried again like any other, and the member reports `group-disk-failing`. So a first start with `[group]` needs no room either, which was not run.

The store calls an error damage only if a second look finds sectors or files that cannot be read. A lack of descriptors or memory, or a wrong owner, still fails the start. Those can strike all members at once, and no new log may begin once all have lost theirs.

## Cost

A new member's first write waits for its store to be made. That was not measured.
