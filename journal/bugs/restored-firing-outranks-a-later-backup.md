# restored-firing-outranks-a-later-backup

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data, broken promise
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_row_that_fires_between_two_restores_yields_to_the_later_backup`
- **Tests:** `what_fires_in_a_restore_yields_to_the_calls_after_its_arming`, `a_row_that_fires_between_two_restores_yields_to_the_later_backup`

## How it showed

Two ladders are armed and backed up, and their cheats confirm. One is abandoned, the other is submitted with the deadline 20, and a second backup is taken. An empty node gets the older backup, and then the newer with `--merge`.

Both rows fire after the first restore, as they must. After the second, the abandoned ladder is still a live record, and the other's deadline is 502. In the other order both are right. 5c6418f6 revives the abandoned ladder in that order too.

## Cause

An import was compared with the stamp of a record's firing. So a record that fired during a restore counted as later than every call in the newer backup.

## Fix

In an import, a fired record goes by its arming against its copies, its abandonments, and the bumps that could have ended it while it was armed. That holds whichever of the two is imported. Against all else it keeps the stamp of its firing.

## Cost

An import reads each related record if either has fired. This was not measured.

Three gaps remain, by reasoning:

- A fired record does not know which parents it awaited, so such a bump must spend all its coins. Any other stays its rival.
- A channel's tombstone ends nothing that has fired, as with `abandonarmed` itself.
- A backup does not show that a bump was held up on its way, so a restore takes it for a call after the arming.
