# backup-chases-the-bumps

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the closing runs
- **Cases:** none
- **Tests:** `a_backup_does_not_grow_with_the_bumps_that_are_made_while_it_runs`

## How it showed

`tests/outside/models/large_backup.py` at be554db. After 27 minutes and 16.5 million bumps, the draft had 2.4 million records in 3.1 GB, and grew by about 400 a second. [An earlier build](../runs/disk.md#a-backup-of-900000-channels) had taken 395 s for 971,792 records, under less than half that rate of bumps.
The wallets were then paused. It ended six minutes later with 3.0 million records, and a restore had every channel. With 100,000 channels and 6,000 bumps a second, be554db took 9 s and restored them all.

## Cause

Since [ended records are marked](refill-shows-a-replaced-ladder.md), a backup that meets any makes a second pass, to be sure of their bumps. That takes every record which is new, and so all that the bumps ended during the first pass.
And for each page of 4,000 ids the node walks its whole catalog, which by then had 17 million records.

## Fix

A backup reads [a snapshot of one moment](../backup-of-one-moment.md), in one pass, and leaves out the records that have ended.
