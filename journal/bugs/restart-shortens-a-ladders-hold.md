# restart-shortens-a-ladders-hold

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

## How it showed

A node that may lack an ending [holds its ladders for two minutes](new-disk-climbs-a-stale-ladder.md), for a node that has it. One that restarted after 119 s, perhaps with an older disk, was released a second later.
It could then climb a ladder that had ended.

## Cause

The gateway timed the wait for an address, and released whichever run answered there at its end.

## Fix

Each run waits anew.

## Cost

While a node cannot become sound, and restarts more often than every two minutes, its old ladders climb only near their deadlines.
