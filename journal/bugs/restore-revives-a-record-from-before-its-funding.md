# restore-revives-a-record-from-before-its-funding

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `disarmed_record_stays_ended_although_its_backup_names_no_channel`
- **Tests:** none

## Known issue

A restore can revive a disarmed record that was backed up before it was given its `funding`.

## How it showed

A close is armed without `funding`, and backed up. The wallet arms it again with `funding`, and ends it with `abandonarmed`. After unrelated damage the backup is restored. The close is `armed` again, and goes to the builder at its locktime. It breaks the promise on removals, "no backup, salvage or old disk undoes it".

## Cause

A channel's tombstone covers only rows that name the channel (saved/src/watch/row.rs), but a row's id leaves the channel out, so a repeat can change it. When a repeat changes `funding` or the slot, write a tombstone for the earlier stamp under the record's txid. That would cure restore-revives-a-state-from-before-its-slot too. The cause is read. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
