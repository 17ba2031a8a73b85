# cut-off-leader-revives-a-disarmed-record

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's trial on real processes
- **Cases:** `a_disarmed_record_stays_ended_although_the_leader_is_cut_off_in_the_call`
- **Tests:** none

## Known issue

If a group's leader is cut off during `abandonarmed` and the parent then appears, the record can come back at every member, although error -20 said `committed`. Once the member in `data.behind` is back, end any such record with `abandonpackage`.

## Conditions

The leader lost its links as the call arrived, and the cheat was broadcast before it had them again. After 3 of 19 such errors the record was `pooled` at all three members. A repeated `abandonarmed` then succeeded and left it, as it leaves anything that has fired. It never came back after a first reply of success, or with a follower cut off.

## Cause

It is not traced. We think that the next leader finds no rows, and so saves none of [the tombstones](late-member-revives-a-disarmed-record.md), and that it adopts the old leader's firing before that member has ended it.
