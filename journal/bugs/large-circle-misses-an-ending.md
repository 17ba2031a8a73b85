# large-circle-misses-an-ending

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fix for word-of-an-ending-goes-astray
- **Cases:** none
- **Tests:** `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

## How it showed

A gateway may have 32 nodes. With over 17, those with the oldest links never [heard from a builder](word-of-an-ending-goes-astray.md) that a ladder had ended. And while strangers flooded the builder,
a node that told so many of them had its link [paused after all](endings-get-a-courier-paused.md).

## Cause

A builder told the newest 16 links. It charges for each, so two endings at once cost more than it forgives in the ten seconds that a sender waits. It also answered before it warned, which let a third go.

## Fix

It tells 32, and warns first. A sender that a builder has ever asked to slow down has only one ending on its way to that builder.
Having endings wait until the whole debt was paid did not stop the pause. Charging less for each link would let strangers buy more of the builder's writes.

The test of strangers' circles allowed 16 links to be told, and now allows 32.

## Cost

One ending for each round trip, to a builder that has asked the node to slow down. Links that were given up, and that the builder has yet to close, count among the 32.
