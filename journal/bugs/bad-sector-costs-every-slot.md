# bad-sector-costs-every-slot

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_bad_sector_in_the_reserve_costs_only_the_spares_on_its_page`

## How it showed

Ladders climb on a full disk, so that their rungs are kept in [slots of the reserve's file](busy-filler-takes-the-room-for-rungs.md), and the node is restarted. If one read of that file failed at the start, every one of those ladders came back on a lower rung.

## Cause

The file was read in one call, and a failure was taken to mean that it held nothing. Its room could then be lent, which erased the slots.

## Fix

After a failure the file is read again a page at a time. A page that fails again costs its own 16 slots.

## Cost

A start can wait for five failed reads instead of one. It gives up on the rest of the file at the fourth bad page.
