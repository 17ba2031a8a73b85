# late-member-revives-a-disarmed-record

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the promise check, as G4 in `watching+group-of-five`, once it called `abandonarmed`
- **Cases:** `a_member_that_is_behind_does_not_revive_a_disarmed_record`
- **Tests:** `a_member_that_is_behind_does_not_revive_a_disarmed_record`

## Known issue

A record that `abandonarmed` has ended can come back at every member of a group, if its parent appears while one member is behind. Use `abandonpackage` instead.

## Cause

`abandonarmed` only deleted the armed rows. A member that was paused, cut off or out of disk still had its row, fired it, and handed the record to the leader, which knew of nothing that ended it.
