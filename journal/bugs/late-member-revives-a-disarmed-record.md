# late-member-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the promise check, as G4 in `watching+group-of-five`, once it called `abandonarmed`
- **Cases:** `a_member_that_is_behind_does_not_revive_a_disarmed_record`, `a_disarmed_record_stays_ended_although_the_leader_dies_in_the_call`
- **Tests:** `a_member_that_is_behind_does_not_revive_a_disarmed_record`, `a_disarmed_record_stays_ended_although_the_leader_dies_in_the_call`

## Conditions

A record that `abandonarmed` has ended can come back at every member of a group, if its parent appears while one member is behind.

## Cause

`abandonarmed` only deleted the armed rows. A member that was paused, cut off or out of disk still had its row, fired it, and handed the record to the leader, which knew of nothing that ended it.

## Fix

The call now waits for every member, like any abandonment, and otherwise names those that are behind. In that case it also saves a tombstone for each row, which ends what such a member fires.
A channel can have a million rows, so they get none while all members keep up. A second case showed that a leader can die between the rows and their tombstones. So a member that applies a row's end also ends its own firing of it.
