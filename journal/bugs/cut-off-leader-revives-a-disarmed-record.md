# cut-off-leader-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's trial on real processes
- **Cases:** `a_disarmed_record_stays_ended_although_the_leader_is_cut_off_in_the_call`
- **Tests:** `a_disarmed_record_stays_ended_although_the_leader_is_cut_off_in_the_call`

## Conditions

If a group's leader is cut off during `abandonarmed` and the parent then appears, the record can come back at every member, although error -20 said `committed`.
The leader lost its links as the call arrived, and the cheat was broadcast before it had them again. After 3 of 19 such errors the record was `pooled` at all three members. A repeated `abandonarmed` then succeeded and left it, as it leaves anything that has fired. It never came back after a first reply of success, or with a follower cut off.

## Cause

It is not traced. We think that the next leader finds no rows, and so saves none of [the tombstones](late-member-revives-a-disarmed-record.md), and that it adopts the old leader's firing before that member has ended it.

## Fix

A member hands in its firings as soon as it has a leader, even before it has applied the log. So a leader now adopts none from a member that has yet to apply the last abandonment of a row. That member asks again.
