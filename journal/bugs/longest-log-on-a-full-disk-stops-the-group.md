# longest-log-on-a-full-disk-stops-the-group

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of groups
- **Cases:** `group_goes_on_although_its_longest_log_is_on_a_full_disk`
- **Tests:** `a_group_goes_on_although_its_longest_log_is_on_a_full_disk`

## How it showed

- **Steps:** Kill all three while the leader has an entry that it has yet to pass on. Start it, fill its disk, and start the others.
- **Expected:** The two sound members commit. They do if the logs are equal.
- **Got:** No leader in 20 s. `resumegroup` is refused at all three, with "this member waits for nobody". `/health` says that the two are "catching up with the group's log", and nobody sends it.

## Cause

The two take the old leader's last entry as their floor. So they neither stand nor vote for each other (`crates/group/src/recovery.rs:64`). The only member that has that entry may not stand, since it cannot write (`member/leading.rs:107`). `resume` refuses because everyone has answered (`recovery.rs:100`). Lines are those of 5c6418f6.

## Fix

A member that cannot write or apply sends the end of its log to those that are below their floor and have no leader. They take it only if it follows their own last entry, and acknowledge it to nobody. So each log is still the start of one that a leader had, and the election goes as usual.

Lowering the floor would be wrong: the entry may have been committed with a member whose disk was then rolled back.

A log that has parted from the best one is not overwritten in this way, since a leader elsewhere may have counted its entries. If every sound member has such a log, the group still waits for the full disk.

## Cost

One new message between members. A member of 5c6418f6 closes the link on it, but it is sent only while the group has no leader.
