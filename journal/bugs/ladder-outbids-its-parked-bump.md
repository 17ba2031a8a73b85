# ladder-outbids-its-parked-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** restating the case of a superseded ladder for a group
- **Cases:** `a_ladder_does_not_outbid_its_own_bump_that_is_in_doubt`
- **Tests:** `a_ladder_does_not_outbid_its_own_bump_that_is_in_doubt`, `a_ladder_does_not_outbid_its_parked_bump`

## How it showed

A ladder of 2,000 and 90,000 sat is acknowledged. Both followers are paused, and a bump of 9,000 gets -20. Once they are back the builder holds the top rung, in three runs of three,
with no block and no stranger's rival. On one node the bump would have ended the ladder, or else done nothing.

Under random failovers, 44 of 30,794 bumps that were repeated until they had a verdict were refused in this way.

## Cause

A parked bump is pooled, and ends nothing until it is adopted. Its ladder takes it for a rival, and asks for a climb. The next leader logs that first. The bump then pays less than the logged rung, and is dropped.

## Fix

No member asks for a ladder's climb, and no leader logs one, while it has parked a call that would supersede that ladder. For 0.6 s after an election nothing climbs, so that a bump which only one member has parked is adopted first. The deadline still comes before both.
