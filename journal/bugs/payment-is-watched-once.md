# payment-is-watched-once

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `fallback_survives_a_restart`, `fallback_watches_a_repeated_call`, `fallback_notices_builders_that_lost_the_payment`, `fallback_works_with_one_builder_left`, `fallback_survives_an_overflowing_summary`, `fallback_sees_through_a_heavier_twin`, `a_payment_on_an_island_leaves_after_a_restart`, `island_payments_all_reach_two_builders`, `island_payment_is_rebroadcast_after_a_restart`, `island_payment_goes_once_its_node_is_no_longer_cut_off`, `payment_leaves_an_island_although_one_of_two_builders_lies`
- **Tests:** `a_payment_leaves_an_island_after_its_node_restarts`, `a_payment_leaves_an_island_after_its_node_was_cut_off`, `a_payment_leaves_an_island_for_the_only_builder_left`, `a_payment_returns_to_builders_that_had_it_and_restart`, `a_payment_that_blocks_keep_leaving_out_stays_signed_for_by_every_builder`, `a_payment_leaves_by_courier_although_one_summary_overflows`, `a_payment_leaves_by_courier_although_the_builders_have_a_heavier_twin`, `a_payment_that_gossip_brings_to_two_builders_of_three_reaches_the_third`

## How it showed

A `sendrawtransaction` at a node whose gossip led to no builder stayed `pooled` for good. It took only a restart, a cut of 12 s, two builders being down, a flood, a heavier twin, or a false match in a summary.

## Cause

The watch began with the call, ended at the first hint of arrival or after 15 s, and acted only on proof of a miss.

## Fix

The rule is turned round. Every open payment in memory is watched, from its record, until it is settled, and goes by courier unless most of three builders have shown its wtxid.
Evidence ends with its link, with the builder's word that it has dropped the payment, and after three blocks that it outbid. The courier then keeps it, so the fallback's own queue, numbering and time limits are gone.

Seeing the twin was not enough, since no pool would take the lighter witness without a new fee. A builder now takes it from a courier, and does not relay it.

A model review found three holes in that:

- A builder that gossip did not reach never got the payment if the other two did. Now a new payment also goes if one of the three is ready, has a floor that lets it in, and has not listed it. [The other builders](payment-misses-an-unheard-builder.md) came later.
- A payment that waited under the floors was shown if gossip delivered it before the node had heard that a floor fell. The last five summaries are now searched for it.
- A builder could send summaries without limit, and each cost the node a look at every payment. It now loses its link beyond two a second.

We considered having builders list their whole pools, so that a node could find its evidence again in private after a restart. That is megabytes for each subscriber, and far slower than ten seconds.

The case with one lying builder could never pass: its honest builder had no peer to hear from, and so answered nothing. Now both start before one lies.

## Cost

- The builders learn the source of every payment that is open when its node restarts or loses its links. A payment under every builder's floor is not shown.
- One builder in three that is slow, or silent about a payment, now has it shown. It could already do that by claiming to have dropped it, and the limit of four a second covers both.
- A summary takes three bytes for each arrival where it took two, and about three for each departure. Builders read summaries too.
- A node of this revision that hears no two builders of this revision sends every payment by courier.
- A watched payment takes about 150 bytes, by the sizes of its entries.
