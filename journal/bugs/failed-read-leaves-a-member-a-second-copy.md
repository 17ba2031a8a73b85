# failed-read-leaves-a-member-a-second-copy

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `members_failed_read_during_a_repeat_leaves_no_second_copy`
- **Tests:** none

## Known issue

The members differ for good.

## How it showed

- **Steps:** Save a package, and confirm it. Make one read of it fail at a follower. Submit it again. Abandon it, which succeeds. Undo the block.
- **Expected:** -5 at all three. **Got:** That member says `pooled`, without `may_be_stale`. After every node has restarted, it sends the abandoned package to the builder. All are healthy.

## Cause

`save_one` (`crates/saved/src/calls/member/applying.rs:106`) takes a failed read for "no copy", so the old record stays beside the new. Later entries end records by serial, and name only the new one. Lines are those of 5c6418f6.
