# superseded-armed-record-comes-back

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise, wrong answer
- **Found by:** random calls, compared with a model of the rules
- **Cases:** `arming_an_abandoned_bump_revives_no_armed_record`, `arming_an_abandoned_bump_revives_no_armed_record_of_a_group`
- **Tests:** `arming_an_abandoned_bump_does_not_bring_back_the_row_that_it_had_ended`, `arming_an_abandoned_bump_revives_no_armed_record`, `arming_an_abandoned_bump_revives_no_armed_record_of_a_group`

## How it showed

A wallet armed a child, submitted a bump of it, abandoned the bump and then armed that. The first child came back, and fired. One random sequence showed it once in 17 runs, and the driver was suspected. The four calls alone, with no pause, showed it 27 times of 30 at a lone node, and 15 times in a group.

## Cause

A row that has ended is removed up to 250 ms later. Until then only the bump's record says that it has ended. When the bump fired, its new record took that one's place. It kept the first call's say only if the old record was still wanted, and an arming alone ends nothing.

## Fix

A fired record counts as a repeat of any call whose record it replaces, ended or not. So it ends what that call had ended, and nothing since. This is in the record, and so outlasts a kill.

Removing the row at once was not chosen. A kill could still come between the two writes, and a group would have to wait for its leader before it fired.

## Cost

Such a record counts as one that a call has asked for, so a merged backup's earlier `abandonarmed` no longer takes its firing back.
