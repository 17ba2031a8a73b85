# bump-of-a-fired-state-frees-its-slot

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** an independent attempt to break [slots](../slots.md)
- **Cases:** `next_state_is_refused_after_a_bump_of_the_fired_one`
- **Tests:** none

## Known issue

After a bump of a close that has fired from a slot, a higher `sequence` is acknowledged while the node still offers the old commitment. Revoke no state once its close has fired.

## How it showed

A commitment and its timed child fire from a slot, and the next sequence is rightly refused. The wallet then pays more, by `submitpackage` or `submitladder` with the same commitment and a dearer child. Now the next sequence succeeds. A wallet that revokes on that answer forfeits the channel, and its own node delivers the revoked state. No fault is needed.

## Cause

The bump supersedes the fired record, and has no slot of its own. `fault_in_slot` looks only for open records that have one.
