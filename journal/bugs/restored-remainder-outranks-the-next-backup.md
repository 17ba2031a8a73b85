# restored-remainder-outranks-the-next-backup

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of restores and groups
- **Cases:** `survivors_backup_ends_the_remainders_of_the_older_one`
- **Tests:** none

## Known issue

When a group merges two backups, it can broadcast a parent that the later one has as abandoned or bumped.

## How it showed

The manual's recovery from the loss of most disks revived such a parent in 4 runs of 4. 063c7cb4 did not.

## Cause

By reading, a remainder of an imported record counts as one of the group's own calls, and so is [later than the next import](../forks.md). No cure has been tried.
