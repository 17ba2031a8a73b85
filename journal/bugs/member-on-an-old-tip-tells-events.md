# member-on-an-old-tip-tells-events

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** restating the old gateway's tests for a group
- **Cases:** none
- **Tests:** `a_member_on_an_old_tip_tells_of_no_displacement_and_judges_nothing`

## How it showed

While a group had no leader, a gateway told of the displacement of a payment that had six confirmations. The event came from a member that lacked those blocks.

## Cause

A gateway passes on the events of its healthiest members. Knowing no leader and staying off the best tip counted as equally bad.

## Fix

Staying off the best tip is the worse of the two, and `/health` names it.
