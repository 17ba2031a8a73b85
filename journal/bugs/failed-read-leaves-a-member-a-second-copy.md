# failed-read-leaves-a-member-a-second-copy

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `members_failed_read_during_a_repeat_leaves_no_second_copy`
- **Tests:** `a_failed_read_during_a_repeat_leaves_a_member_no_second_copy`

## How it showed

- **Steps:** Save a package, and confirm it. Make one read of it fail at a follower. Submit it again. Abandon it, which succeeds. Undo the block.
- **Expected:** -5 at all three. **Got:** That member says `pooled`, without `may_be_stale`. After every node has restarted, it sends the abandoned package to the builder. All are healthy.

## Cause

`save_one` (`crates/saved/src/calls/member/applying.rs:106`) takes a failed read for "no copy", so the old record stays beside the new. Later entries end records by serial, and name only the new one. Lines are those of 5c6418f6.

## Fix

A member reads the earlier copies of all of an entry's records before it changes anything. If a read fails, [the entry is given again](one-failed-read-stops-a-member-in-silence.md). Parking the entries that have no leader is tried again too.

Naming the repeated record in the entry would have changed the format, and would not have covered a member's parked copies.

## Cost

A member whose reads keep failing applies nothing more, and says so. Damage still restarts it, and the others refill it.
