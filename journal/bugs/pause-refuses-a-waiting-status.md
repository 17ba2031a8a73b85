# pause-refuses-a-waiting-status

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_status_that_waits_for_the_disk_is_not_refused_for_a_short_pause`

## How it showed

A status [waited for a climb to be written](status-tells-of-an-unwritten-rung.md), and its node was paused for two seconds. It got -28, although the node was ready again after one round trip.

## Cause

The daemon keeps calls waiting for 3 s when a node ceases to be ready. A status that the node had already taken was past that point.

## Fix

The node keeps such a status for the same 3 s.

## Cost

If the node stays unready, the -28 comes 3 s later.
