# restore-revives-a-record-from-before-its-funding

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `disarmed_record_stays_ended_although_its_backup_names_no_channel`
- **Tests:** `a_disarmed_record_from_before_its_funding_stays_ended_and_takes_no_other_with_it`, `a_justice_from_before_its_funding_is_restored_if_the_later_copy_is_lost`

## How it showed

A close is armed without `funding`, and backed up. The wallet arms it again with `funding`, and ends it with `abandonarmed`. After unrelated damage the backup is restored. The close is `armed` again, and goes to the builder at its locktime. It breaks the promise on removals, "no backup, salvage or old disk undoes it".

## Cause

A channel's tombstone covers only rows that name the channel, but a row's id leaves the channel out, so a repeat can change it. f7429a71 does it too.

## Fix

The repeat leaves [a tombstone for the row's earlier copies](restore-revives-a-state-from-before-its-slot.md). A justice's has the stamp 0, and is raised when its channel is disarmed. One that held at once would lose a justice whose later copy is damaged, since the older backup would be refused.

## Cost

As for slots. If a justice's later copy is lost before its channel is disarmed, an older backup still brings it back, which can cost only its fee.
