# old-resumption-makes-a-lost-log-look-diverged

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `lost_log_revives_nothing_in_a_group_that_was_once_resumed`, `lost_log_is_no_divergence_in_a_group_that_was_once_resumed`
- **Tests:** `a_lost_or_old_log_is_no_divergence_in_a_group_that_was_once_resumed`, `lost_log_is_no_divergence_in_a_group_that_was_once_resumed`

## How it showed

A group had once been resumed, and was well again. A follower was stopped, an outpoint was unwatched, and the follower started without its `group/`. The outpoint was watched again.

Tombstones for watches later hid that. The member still took every record since the resumption out of the log and handed it in, so no read was sure meanwhile. By reading, it also showed those records while it was behind, and brought back any whose tombstone had gone.

## Cause

Only the log knew the era of a member's records, and an empty log is of the first era. Records beyond that era's end looked like commits that the resumed group had lost.

## Fix

The records keep their era beside their index, in the same write. A member compares whichever is later, the log's era or the records'. A log of an earlier era than the records is an old copy, and is given up at the start. That also covers a kill between a snapshot's last piece and the log's next write.

Asking the others whether this member had entered the era would have needed no new bytes. But `markcomplete` gives that word for a silent member, whose records may really differ.

## Cost

Eight more bytes in one stored value, only in a group that was resumed. A member that was resumed under an earlier program gets them with its next entry.
