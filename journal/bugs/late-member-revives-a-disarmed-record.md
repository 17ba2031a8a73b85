# late-member-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the promise check, as G4 in `watching+group-of-five`, once it called `abandonarmed`
- **Cases:** `a_member_that_is_behind_does_not_revive_a_disarmed_record`
- **Tests:** `a_member_that_is_behind_does_not_revive_a_disarmed_record`

## Conditions

A record that `abandonarmed` has ended can come back at every member of a group, if its parent appears while one member is behind.

## Cause

`abandonarmed` only deleted the armed rows. A member that was paused, cut off or out of disk still had its row, fired it, and handed the record to the leader, which knew of nothing that ended it.

## Fix

The call now waits for every member, like any abandonment, and otherwise names those that are behind. In that case it also saves a tombstone for each row, which ends what such a member fires.
A channel can have a million rows, so they get none while all members keep up. If the leader dies between the rows and their tombstones, a repeat finds no rows. It still names the member, which must then be stopped or brought back.
