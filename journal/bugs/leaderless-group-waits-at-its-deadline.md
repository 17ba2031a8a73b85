# leaderless-group-waits-at-its-deadline

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check
- **Cases:** none
- **Tests:** `a_sole_survivor_shows_the_top_rung_as_soon_as_the_deadline_calls_for_it`, `a_member_that_has_just_lost_its_group_shows_the_top_rung_at_once`

## Known issue

For 4 s after it has lost its group, a member shows a ladder's top rung up to 0.5 s after the block that calls for it. After a start it takes 2 s.

## How it showed

In `group` 92009, all three members gave a status on that block with rung 2 of 4. The top rung came half a second after the block, and no deadline was missed. That is new since 5c6418f6.

## Cause

A block may be the first sign that an outage is over. So a member that has lost its group first listens for the others, which may have ended the ladder.

Without that wait, [a returning member pays the top rung of an ended ladder](returning-member-pays-an-ended-ladder.md).

## Tried

The wait is for an outage that falls between two heartbeats, and so lasts under 4 s. A member that has heard most builders for longer than that, and not its group, is in no such outage. It no longer waits. A member on an island with a few builders still does, since the end of that cut brings all the blocks at once.

A gateway can also [tell a member that it is missing nothing](../without-a-leader.md), where the others' processes have stopped. To skip the wait on hearing all the others would do nothing for a sole survivor, and a link that comes back first delivers greetings from before its outage.

That has a cost. A member that was cut from its group alone for over 4 s pays for an ended ladder even if the cut heals within 0.5 s of the block. It already did if the cut healed later.

## Left to try

A member that has just started or lost its group gets the same bytes whether the others have died, or have ended the ladder while it was away. So some wait must stay. It could end early once every other member's port has refused a dial. The promise check's failures are mostly in a member's first 2 s, and remain.
