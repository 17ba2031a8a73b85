# restore-completes-no-group

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a comparison of the manual with that of 5c6418f6
- **Cases:** `restore_completes_a_group_whose_members_have_all_lost_their_records`, `only_its_own_backup_completes_a_node_that_has_joined_a_group_since_its_loss`
- **Tests:** `restore_completes_a_group_whose_members_have_all_lost_their_records`, `only_its_own_backup_completes_a_node_that_has_joined_a_group_since_its_loss`

## How it showed

All three members lost `saved/` and `group/`, and formed a group anew. Each was `incomplete`, and a restore through the gateway failed with -28. At 5c6418f6 it succeeded.

## Cause

[A loss from before a group](forming-a-group-clears-a-loss.md) now lasts, and makes every read unsure. A restore begins with a read, and ended with one. And it [marked only a lone node](restore-gives-up-on-a-silent-member.md) as complete.

## Fix

A restore needs no sure read. A group's backup names its members, and the log notes whose whole backup it has taken. A member that finds its own key or store there is complete once it has caught up.

A group that was resumed without a member still waits for that one, since no backup can have its later commits.

## Cost

The first line of a backup is longer. One that an earlier release took of a group names no members, so each then needs `markcomplete`.
