# bump-of-a-fired-state-frees-its-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** an independent attempt to break [slots](../slots.md)
- **Cases:** `next_state_is_refused_after_a_bump_of_the_fired_one`
- **Tests:** `the_next_state_is_refused_while_a_bump_offers_the_old_one_and_once_that_has_confirmed`

## How it showed

A commitment and its timed child fire from a slot, and the next sequence is rightly refused. The wallet then pays more, by `submitpackage` or `submitladder` with the same commitment and a dearer child. Now the next sequence succeeds. A wallet that revokes on that answer forfeits the channel, and its own node delivers the revoked state. No fault is needed.

## Cause

The bump supersedes the fired record, and has no slot of its own. `fault_in_slot` looked only for open records that have one.

## Fix

It also looks at the slot's ended records, and refuses while any record of that account still has one of their transactions. That holds for as long as the ended record is kept.

## Cost

An arming reads each state of its slot that has fired.
