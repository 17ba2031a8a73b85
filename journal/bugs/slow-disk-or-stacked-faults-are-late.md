# slow-disk-or-stacked-faults-are-late

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `what_faults_have_piled_up_is_delivered_in_time`

## Known issue

When faults follow each other at peak, or a partition of minutes heals, cheap payments can take over ten seconds: 13.2 s was seen. So can any package while a node's disk is very slow and its cache is cold: 18.7 s at 40 operations a second. Nothing is lost, so leave a margin before a deadline, and keep the data on an SSD.

## Cause

What piled up during the faults must all cross the same links at once, and the cheapest goes last. The test shows that, with a partition of two minutes.

Coins and old records are read on the main loop, which waits for the disk ([power.md](../runs/power.md#a-slow-disk-with-a-cold-cache-stalls-the-main-loop)). The simulator does not model reads, so no test shows that half.
