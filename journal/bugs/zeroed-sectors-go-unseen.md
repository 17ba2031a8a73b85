# zeroed-sectors-go-unseen

- **State:** limit
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `the_last_write_is_missed_if_the_disk_zeroes_it_and_the_power_fails`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

A node can lose its last acknowledged packages without a word. It takes a power cut, and a disk that loses writes which it had reported as synced. Use disks that honour a sync, and a gateway with two copies.

## Cause

The node acknowledges a package when the disk says that it is synced, and has nothing but that disk to read at its next start.

## Why no fix is possible

In one history the power fails just before a package arrives. In another the package is acknowledged, the power fails, and the disk loses every sector that was written for it. The disks are then the same byte for byte, whatever the format and however many notes it keeps. The first start must go on without a word, or every power cut would be called damage, so the second does too. Only a copy elsewhere can tell, and a gateway refills such a node.

A disk that loses only some of those writes could be caught more often, at the cost given below. The package would be lost all the same, and such a disk can lose whatever else was written to catch it.

## Tried

The note of the log's end is now synced a second after a commit. It used to be left to the kernel for half a minute. So a disk that loses only the log's sectors goes unseen for the last second's writes alone, at the cost of one more sync a second. Syncing the note with each commit would double every wait, and a disk that lies about one file can lie about both.
