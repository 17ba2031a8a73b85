# split-brings-an-armed-deadline-forward

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** seed 940010 of [the random histories](../runs/histories.md#left-open)
- **Cases:** `a_split_does_not_bring_an_armed_ladders_deadline_forward`
- **Tests:** none

## Known issue

When a split heals, a relay that saw a cheat confirm on the losing side can pay its armed ladder's top rung early. Keep that rung at a fee that you would accept.

## How it showed

A relay was with one builder of three, which confirmed a cheat. The other two made six blocks without it. The relay heard their heartbeats before it had their blocks, and its justice paid 1,000,000 sat, where 4,000 were due.

## Cause

[The fix for a cut](cut-brings-an-armed-deadline-forward.md) waits for blocks only while the parent is unconfirmed at this node. A parent that the node has in a block dates the deadline at once, although the builders' height may be of a branch without that block.

No cure has been tried. `update_deadline` could treat a confirmation as unsure while the builders name a tip that is not known to descend from it, with the same ten seconds of patience.
