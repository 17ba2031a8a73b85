# saturated-builder-does-not-recover

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [the run of 12,000 nodes](../run-of-12000.md#slow-builders)
- **Cases:** none
- **Tests:** `a_rescue_is_read_behind_any_backlog_of_payments`

## Known issue

A builder whose main loop stays full gets rescues and blocks minutes late, and three such builders make every package late. Among 12,000 nodes, give each builder four or more cores that nothing else uses.

## How it showed

Eleven builders had 14 to 46% of their cores stolen in the storm, and each was late for over 10,000 packages. The three whose metrics we have lost two thirds of their couriers' links, and one stayed on a block for five minutes.

## Cause

Their links held 90 to 130 MB unread, against 3 at a healthy builder. A link is [read ahead](../read-ahead.md) for only 2 MiB, and all links for 48. Past that, a rescue or a block waits in its socket behind payments and gossip, whose classes get little of a full loop.
The test shows that on one link. That it is why these builders stayed behind is read from the code. Couriers hang up after 15 s without an answer, and their new handshakes rank with strangers.

## Left to try

When reading ahead is full, drop the queued gossip and carried payments unjudged, so that rescues and blocks are still read. Their senders retry.
