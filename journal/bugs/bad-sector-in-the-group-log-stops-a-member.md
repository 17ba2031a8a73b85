# bad-sector-in-the-group-log-stops-a-member

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `member_with_a_bad_sector_in_its_group_log_starts`, `member_with_a_damaged_group_log_starts_on_a_read_only_disk`
- **Tests:** none

## Known issue

A member with a bad sector in its group's log never starts, although the others could send that log again.

## How it showed

- **Steps:** Stop a member. Make one sector of its `group/*.segment` give EIO. Start it.
- **Expected:** It empties that log and catches up, as it does for a flipped bit there.
- **Got:** Each start exits with 1: `0000000000000000.segment cannot be read`. The unit file would restart it for ever. No document says to delete `group/`.

## Cause

`GroupLog::open` (`crates/daemon/src/group_log.rs:26`) mends only `SavedError::Damaged`. A bad sector is `SavedError::Io`. Lines are those of 5c6418f6.
