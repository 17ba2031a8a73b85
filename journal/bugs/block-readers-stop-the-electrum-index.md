# block-readers-stop-the-electrum-index

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of strangers and crowds
- **Cases:** `readers_of_blocks_do_not_stop_an_index`
- **Tests:** `answers_from_the_disk_leave_threads_for_other_long_ones`

## How it showed

60 readers repeated `getblock HASH 2` of a block of 100,000 payments. The Electrum server had the next, empty block after 20.7 s, against 0.1 s beside one reader.

## Cause

The index calls as a stranger. Its pages waited, first come first served, for the four workers that read the disk for all strangers and readers.

## Fix

`getblockscripts` and `getpoolchanges` have four workers of their own, which take one answer at a time. Both also go through the main loop ahead of other outsiders' questions. No call of an Electrum client waits in that line. Whoever has an RPC password can still call those two methods in a crowd, and the index then takes its turn among them.

## Cost

Up to eight more threads. Pages in one batch no longer share a trip through the main loop.
