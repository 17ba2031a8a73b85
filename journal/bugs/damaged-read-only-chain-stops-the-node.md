# damaged-read-only-chain-stops-the-node

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang
- **Cases:** none
- **Tests:** `damaged_coins_are_given_up_although_the_disk_cannot_be_written`

## Known issue

A node can stop again after each start, and so not rebroadcast. It takes a disk that is read-only and also has damage among the coins that the node reads. Copy `saved` to a sound disk and start the node there. The same goes for a read-only directory of e160449, which cannot be upgraded.

## Cause

A node that meets damaged coins stops, and leaves word on the disk for its next start. A read-only disk takes none.

## Tried

Damage that a start can see, such as a missing file or an unreadable log, [no longer needs a write](no-start-without-writing.md). To find the rest, each start on a read-only disk would have to check all the coins, and hold up the rebroadcast of every sound node for that.
