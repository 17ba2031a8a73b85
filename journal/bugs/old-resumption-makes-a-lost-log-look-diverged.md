# old-resumption-makes-a-lost-log-look-diverged

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `lost_log_revives_nothing_in_a_group_that_was_once_resumed`
- **Tests:** none

## Known issue

In a group that was once resumed, a member that loses its log can bring back a watch that was removed.

## How it showed

- **Steps:** Call `resumegroup` once, and let all three be well again. Watch an outpoint. Save 2.4 MB, so that the log is compacted. Stop a follower, and unwatch the outpoint. Delete that member's `group/`, as the node itself does if it is damaged. Start it.
- **Expected:** Nothing is watched, as in a group that was never resumed.
- **Got:** The outpoint is watched again. The member logs "handing in entries that the group was resumed without".

## Cause

An empty log counts as of the first era. The records are past that era's end, so all since the resumption passes for lost (`crates/group/src/member/returning.rs:81`). The member hands in its stale rows (`crates/saved/src/watch/adoption.rs:111`). Lines are those of 5c6418f6.
