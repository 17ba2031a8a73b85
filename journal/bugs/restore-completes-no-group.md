# restore-completes-no-group

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a comparison of the manual with that of 5c6418f6
- **Cases:** `group_whose_members_have_all_lost_their_records_is_restored`, `only_markcomplete_completes_a_node_that_has_joined_a_group_since_its_loss`
- **Tests:** `group_whose_members_have_all_lost_their_records_is_restored`, `only_markcomplete_completes_a_node_that_has_joined_a_group_since_its_loss`

## How it showed

All three members lost `saved/` and `group/`, and formed a group anew. Each was `incomplete`, and a restore through the gateway failed with -28. At 5c6418f6 it succeeded.

## Cause

[A loss from before a group](forming-a-group-clears-a-loss.md) now lasts, and makes every read unsure. A restore begins with a read, and ended with one. And it [marked only a lone node](restore-gives-up-on-a-silent-member.md) as complete.

## Fix

A restore needs no sure read. Each member then needs `markcomplete`, since [no backup shows that nothing came after it](restore-of-an-older-backup-says-complete.md). At first the log noted whose whole backup it had taken, and that completed its members.

## Cost

None.
