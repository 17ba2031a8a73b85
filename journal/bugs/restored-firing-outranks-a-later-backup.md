# restored-firing-outranks-a-later-backup

- **State:** open
- **Rank:** 2
- **Kind:** lost data, broken promise
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_row_that_fires_between_two_restores_yields_to_the_later_backup`
- **Tests:** none

## Known issue

An armed record that fires as an older backup is restored ignores the abandonment or the new deadline in a newer backup.

## Conditions

Two ladders are armed and backed up, and their cheats confirm. One is abandoned, the other is submitted with the deadline 20, and a second backup is taken. An empty node gets the older backup, and then the newer with `--merge`.

Both rows fire after the first restore, as they must. After the second, the abandoned ladder is still a live record, and the other's deadline is 502. In the other order both are right. 5c6418f6 revives the abandoned ladder in that order too.

## Cause

A fired record's timestamp is that of its firing. `survey_trusting` (`crates/saved/src/calls/import.rs`) compares an import with that, and not with `called_at`. So the fired record counts as later than every call in the newer backup. Only a firing, in `what_is_left`, goes by the arming's stamp.

## Cure

Judge an import against a fired record by the stamp of its arming, with the rule of `may_be_ended_by`. This was not tried.
