# junk-starves-a-link-off-the-routes

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `junk_does_not_hold_a_rescue_that_only_gossip_takes_to_a_busy_node`

## Known issue

If none of your node's outbound links leads to a builder, an attacker can hold a payment in gossip for over 30 s. Leave the courier on, or add a peer that is near a builder to `peers.addnode`.

## Conditions

If no chain of honest outbound links leads from your node to a builder, a payment must cross links that the builder's side has dialled. An attacker who throttles such a link, and sends a few hundred payments a second that outbid yours, can hold yours there for over 30 s. Leave the courier on, or give your node an `addnode` that is near a builder.

## Cause

Carriers follow only outbound links, so the payment has only gossip. A node that cannot fetch all that a link offers takes the best first. Second copies no longer throttle a link, but strangers who keep a node's
signature checks busy do. The [shortlist](junk-starves-a-gossip-link.md), which helped a payment that had reached the sender by a quiet link, [is gone](../slow-gossip.md).

## Tried

Three changes to the shortlist were built, and all were left out.

| The change | What it did | Why it was left out |
|---|---|---|
| A node with no route tells strangers its own payments' true rank. | The rescue took 0.5 s, and not over 30. | Any stranger could then ask it for a list of its own payments, and `only_a_peer_that_we_chose_is_told_which_payments_are_our_own` failed. An outbound peer that claims a route would turn the cure off. |
| Only a node with no outbound link does so. | The test took 0.5 s. With one outbound link that leads nowhere, it was over 30 s again. | It shows such a node's payments in the same way, and cures little but the test. |
| A node with no route also passes the word on, to all its other peers. | No case was quicker for it. | Among three such nodes, one word from a stranger was still going round a minute later. |

Telling strangers whenever the courier is off would be the first change at every such node. An operator may have turned it off so that nobody learns a payment's source.
