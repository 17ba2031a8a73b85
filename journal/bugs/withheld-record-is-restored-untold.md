# withheld-record-is-restored-untold

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the promise check
- **Cases:** `member_that_is_behind_tells_that_gossip_has_restored_a_record`
- **Tests:** `member_that_is_behind_tells_that_gossip_has_restored_a_record`

## How it showed

A member restarted while its group had no leader. Its status of a package said `waiting`, and so did an event. Gossip then brought the package. The status said `pooled`, and no `restored` came. That was new since 5c6418f6.

## Cause

A status tells of a delay itself, and left the return to the record's placing. A member that is behind places nothing.

## Fix

A status that finds the record pooled tells of that too.

## Cost

If nobody asks again, the event still waits until the member has caught up.
