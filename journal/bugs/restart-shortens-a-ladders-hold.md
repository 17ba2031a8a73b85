# restart-shortens-a-ladders-hold

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_node_that_restarts_near_the_end_of_its_wait_waits_anew`

## How it showed

A node that may lack an ending [holds its ladders for two minutes](new-disk-climbs-a-stale-ladder.md), for a node that has it. One that restarted after 119 s, perhaps with an older disk, was released a second later.
It could then climb a ladder that had ended.

## Cause

The gateway timed the wait for an address, and released whichever run answered there at its end.

## Fix

Each run waits anew.

## Cost

While a node cannot become sound, and restarts more often than every two minutes, its old ladders climb only near their deadlines.
