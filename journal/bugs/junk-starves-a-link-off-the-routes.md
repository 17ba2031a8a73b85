# junk-starves-a-link-off-the-routes

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `junk_does_not_hold_a_rescue_whose_outbound_links_lead_to_no_builder`, `strangers_searches_do_not_stop_an_honest_one`, `strangers_are_shown_a_payment_only_off_the_routes_and_if_privacy_does_not_come_first`

## How it showed

A node had no courier, and its only way to the builder was a link that the builder's side had dialled. Strangers kept the builder's signature checks busy, and sent 300 payments a second that outbid the node's. That was held for over 30 s.

## Cause

Carriers followed only outbound links, so the payment had only gossip. A node that cannot fetch all that a link offers takes the best first.

## Fix

[A search](../searches.md): when its outbound peers have failed twice, a node without a courier sends the parcel by every link, and so does each such relay that gets it. In the test that begins after 3 s.

The open test ran in gossip's own mesh, which has no carriers. Its attack now runs between whole nodes. With searches turned off, the rescue was late in the first two tests, and the third got no receipt.

## Cost

That page has the costs, and the cures that failed. The chief one is privacy: an inbound peer that gets a search learns its source.
