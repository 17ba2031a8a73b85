# saturated-builder-does-not-recover

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [the run of 12,000 nodes](../run-of-12000.md#slow-builders)
- **Cases:** none
- **Tests:** `a_rescue_is_read_behind_any_backlog_of_payments`, `a_fellows_socket_that_waits_to_be_read_counts_as_payments_that_wait`, `a_courier_without_credit_has_its_first_rescues_read_with_the_others_but_not_a_flood`, `a_builder_says_that_it_is_short_however_many_others_are_and_until_it_has_time_to_spare`, `fourteen_short_builders_of_forty_get_their_rescues_past_ten_hostile_ones_and_through_a_burst`

## How it showed

Eleven builders had 14 to 46% of their cores stolen in the storm, and each was late for over 10,000 packages. The three whose metrics we have lost two thirds of their couriers' links, and one stayed on a block for five minutes.

## Cause

Their links held 90 to 130 MB unread, against 3 at a healthy builder. `lab/tools/saturated-builder` shows the same on one machine, with four causes:

1. Fellows' payments filled the room for [reading ahead](../read-ahead.md), so rescues and blocks waited in their sockets.
2. Couriers without credit were hardly read, and hung up. Their stale payments and new dials then kept the builder full.
3. Nobody spared it. Its heartbeats were on time, and its backlog was outside the intake.
4. [It banned honest fellows.](link-thread-reorders-a-lane.md)

## Fix

[A builder that is short says so](../short-builders.md), and its fellows then give it every rescue in batches. It pulls or drops all else. The run of 12,000 real nodes has not been repeated.

## Cost

A short builder signs no receipts for payments, and [gets some late](payments-are-late-at-a-short-builder.md). It gets four copies of each rescue. Builders of d8508d99 give it none, so while they are many, [carriers do not leave it out](short-builder-is-left-to-fellows-that-give-nothing.md).
