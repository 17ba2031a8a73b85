# ladder-forgets-its-rung

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_rung_that_a_full_disk_refused_is_written_when_it_works_or_at_a_stop`

## How it showed

A ladder climbed while writes failed. After a clean restart, with the rival gone, it showed its first rung.

## Cause

The rung is written in the background, and tried again each second. A stop did not try once more.

## Fix

A stop writes all the notes that are left. Climbing before the write is right, since a deadline must not wait for a disk.

## Cost

A stop takes one more sync. If the disk never works again before the node ends, nothing can keep the rung, and the ladder finds it again only in the builders' pools.
