# couriers-backlogs-end-reading-ahead

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a rehearsal of the large run
- **Cases:** none
- **Tests:** `couriers_with_backlogs_leave_preferred_links_their_room`

## How it showed

A flooded builder whose main loop was 90% busy stayed on one height for five minutes, with 71 timeouts of blocks in two of them. Its 1,325 couriers' links held most of 115 MB of buffers, and it read five messages about blocks a second.

## Cause

This is reasoned from those figures and the code, and the stall was not reproduced. No link was [read ahead](../read-ahead.md) once all proven links together had 32 MiB unread. Couriers stop being read ahead at 16 MiB, but each of their own turns still reads once. So enough of them used up the rest, and news and pages of blocks then waited in the sockets behind ordinary gossip. [Reads of 57 KiB](../below-gossip.md#links) had just made that three times easier.

## Fix

The links that a node dialled, and those of builders, have a total of their own. Only links for gossip read 57 KiB at once, and couriers read 15.

## Cost

Reading ahead can hold 48 MiB in place of 32.
