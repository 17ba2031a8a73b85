# dead-courier-link-goes-unseen

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of delivery
- **Cases:** none
- **Tests:** `a_node_that_hears_no_builder_replaces_a_few_of_its_silent_links`

## How it showed

A node without parcels took 80 s to notice that its courier's links had died in silence. If its gossip led to no builder, it heard no heartbeats for that time.

## Cause

Only a link that owes an answer is replaced quickly, and an idle one owes none.

## Fix

A node that has heard no builder for 14 s sends an empty check on its three standing links. A link that leaves it unanswered for 5 s is replaced.

A shorter ping was not chosen. Every node would then dial a builder again whenever it paused, [which keeps it down](slow-builders-do-not-recover.md).

## Cost

Three small messages every 14 s, and their dials, while no builder is heard. The other links still take 80 s.
