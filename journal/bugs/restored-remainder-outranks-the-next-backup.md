# restored-remainder-outranks-the-next-backup

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of restores and groups
- **Cases:** `survivors_backup_ends_the_remainders_of_the_older_one`
- **Tests:** `survivors_backup_ends_the_remainders_of_the_older_one`

## How it showed

A group merged two backups, and broadcast a parent that the later one has as abandoned or bumped. The manual's recovery from the loss of most disks did so in 4 runs of 4. 063c7cb4 did not.

## Cause

A group knew an import by its having no place in the log's order. But the remainder of a conflicted record needs one, to be adopted. So the remainder of an imported record passed for one of the group's own calls, and was [later than the next import](../forks.md).

## Fix

**The remainder of an import is an import.** It has the mark that a lone node's imports have, and keeps it when the leader adopts it. That also covers a record which a member has brought from before its group, and whose remainder outranked another member's ending. That form was only read.

## Cost

Two bytes in such a remainder.
