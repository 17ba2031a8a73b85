# slow-disk-stalls-the-main-loop

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `neither_old_records_nor_gossip_keep_the_main_loop_waiting_for_a_slow_disk`, `reading_a_record_counts_as_waiting_for_the_disk`

## How it showed

With disks of 40 operations a second and cold caches, nodes took up to 14 s to acknowledge, and packages up to 18.7 s to arrive ([power.md](../runs/power.md#a-slow-disk-with-a-cold-cache-stalls-the-main-loop)).
It was first listed with [slow-disk-or-stacked-faults-are-late](slow-disk-or-stacked-faults-are-late.md).

## Cause

Looks at saved records and the judging of peers' packages go in slices, sized for a millisecond with the coins in memory. On such a disk one slice read for seconds, and a rescue waited for a slice at each of its steps.

## Fix

The chain's store counts the time that each thread spends reading, and a slice ends once it has waited for 20 ms. The main loop then turns to calls and couriers. Its late ticks also make it [shed gossip](starved-relay-makes-payments-late.md).
At first only the chain's reads were counted, so a slice could still read 64 saved records, which takes such a disk 1.6 s. Those count now too.
The first test counts simulated reads. The run with throttled disks needs virtual machines, and was not repeated.

## Cost

Two readings of the clock for each read of the chain or of a record. What remains is [slow-disk-is-late](slow-disk-is-late.md).
