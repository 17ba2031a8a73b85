# gossip-misses-events

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `gossip_does_not_notice_that_a_full_cluster_has_room`, `relay_believes_that_it_holds_what_a_reorganization_took`, `relay_believes_that_its_neighbour_still_has_what_came_back`
- **Tests:** none

## Known issue

A cluster gains room, or a reorganization outdates what a relay believes.
