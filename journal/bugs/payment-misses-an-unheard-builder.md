# payment-misses-an-unheard-builder

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_payment_that_gossip_brings_to_three_builders_of_four_reaches_the_fourth`

## Known issue

A node follows a `sendrawtransaction` at only three builders. If gossip brings it to those and fails to bring it to others, or fails to bring it back to one that has restarted, those builders lack it until three blocks have left it out. It still confirms when a builder that has it makes a block. Use `submitpackage` for whatever has a deadline, since that checks every builder.

## Cause

Asking a builder about a payment shows where the payment came from, so the node reads summaries of everyone's payments instead. Those of all 40 builders would cost each builder some 900 Mbit/s at 12,000 nodes.

## Tried

A payment now goes by courier if [any of the three](payment-is-watched-once.md) never got it. With a fifth of the builders cut off, that notices half of the time.
`courier.every_transaction` closes the gap, and shows the source of every payment.
