# slow-builders-do-not-recover

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the run of 4,624 nodes
- **Cases:** `a_builder_with_twice_the_network_that_it_needs_recovers_from_a_pause`
- **Tests:** `a_slow_builder_needs_little_more_time_than_its_signatures`, `carriers_bring_a_paused_builder_little_more_than_one_that_answers`, `new_parcels_do_not_cut_short_the_rest_after_an_unanswered_dial`, `a_link_that_is_known_to_be_slow_is_not_replaced_for_every_rescue`

## How it showed

In [the run of 4,624 nodes](../large-run.md), a few overloaded builders stayed behind and others followed. Among 43 nodes, a builder with twice the network that it needed never recovered from a pause of 10 s.
That the two had the same cause is inferred. The large run has not been repeated.

## Cause

A slow builder was sent more than one that answered. Dials opened a new socket every 400 ms and never rested. TCP sent everything again after a second, however long the round trip.
Every unanswered parcel went again through every carrier, and the builder verified each copy that came while it was verifying the first.

## Fix

[A silent builder is sent less](../silent-builders.md), by each of those ways.

## Cost

That page has the costs too.
