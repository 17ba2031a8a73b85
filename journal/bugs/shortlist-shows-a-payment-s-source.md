# shortlist-shows-a-payment-s-source

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_node_s_own_payment_is_offered_only_once_it_has_come_back_and_like_any_other`

## How it showed

A model review found it in the [shortlist](junk-starves-a-gossip-link.md), before that was released. Any builder could dial a node, say that it was behind, and see which payments were the node's own.
In a quiet network a stranger could too.

## Cause

A builder's answer gave them the best rank. A stranger's left them out, and had every other payment.

## Fix

A wallet's payment is listed to everyone as if it had come by the chosen link that last brought one. It gets its true rank, for outbound peers and builders, only where its source is shown anyway:
it goes by courier, or the builders have not shown it in about three seconds. A node without a courier gives that rank at once. It has always shown its saved packages to each such peer that connects.

## Cost

If junk starves the very first link of a `sendrawtransaction`, that takes up to 3.5 s longer. The cover is a likeness and no proof. An outbound peer that pays for junk can make its own link the loud one,
as it could always make a flood, and wallets that send over 50 payments a second get no cover.

## Since then

Shortlists and ranks [are gone](../slow-gossip.md). Carriers take a rescue past the junk.
