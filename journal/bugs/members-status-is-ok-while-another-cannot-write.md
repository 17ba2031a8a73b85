# members-status-is-ok-while-another-cannot-write

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of upgrades and the chain's storage
- **Cases:** `members_status_fails_while_another_cannot_write`
- **Tests:** `members_status_fails_while_another_cannot_write`

## How it showed

With one follower's disk full, `ferro status` at the other exited with 0. Its restart then stopped the commits.

## Cause

[The earlier fix](members-status-is-ok-while-another-is-down.md) asked only whether each member was linked.

## Fix

A member counts only while it reports that it can write and has caught up with the log.

## Cost

None.
