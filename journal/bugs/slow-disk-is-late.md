# slow-disk-is-late

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `more_packages_than_the_disk_can_read_coins_for_are_pooled_in_time`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

Packages can take over ten seconds while a node's disk is too slow to read their own coins and to save them as fast as they come. At 40 operations a second, with a cold cache, that takes about 400 packages at once. Nothing is lost, so leave a margin before a deadline, and keep the data on an SSD.

## Cause

Each package needs a read for each of its coins that is not cached, at its own node and at each builder, and its node needs a sync. [Other work gives way](slow-disk-stalls-the-main-loop.md), but these cannot.

## Why no fix is possible

The coins grow without bound, so they are on the disk, and after a power cut no memory has any of them. Two histories that differ only in whether a coin is spent call for different verdicts, and only a read of
that coin tells them apart. Wallets choose their coins, so those of 500 packages can lie in 500 places. A disk of 40 operations a second takes 12.5 s for them, in any order and on any number of threads.
