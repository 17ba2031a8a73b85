# zeroed-sectors-go-unseen

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Cases:** none
- **Tests:** `the_last_write_is_missed_if_the_disk_zeroes_it_and_the_power_fails`

## Known issue

A node can lose its last acknowledged packages without a word. It takes a power cut, and a disk that loses writes which it had reported as synced. Use disks that honour a sync, and a gateway with two copies.

## Cause

What such a disk leaves is byte for byte the store as it was a moment earlier. No reader of that disk alone can tell the two apart.

## Tried

The note of the log's end is now synced a second after a commit. It used to be left to the kernel for half a minute. So a disk that loses only the log's sectors goes unseen for the last second's writes alone, at the cost of one more sync a second. Syncing the note with each commit would double every wait, and a disk that lies about one file can lie about both.
