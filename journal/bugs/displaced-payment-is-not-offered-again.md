# displaced-payment-is-not-offered-again

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise, security
- **Found by:** the model review of 33d1d67
- **Cases:** `payment_that_a_package_displaced_at_the_builders_is_not_offered_again`
- **Tests:** `a_payment_that_a_package_displaces_at_some_builders_returns`

## How it showed

A counterparty gave the builders a cheap rival whose sibling paid for the replacement. The relays kept the payment, each builder would have taken it back, and none did before the next block.

## Cause

The payment had been seen to arrive, so nothing watched it any more. No pool on its way saw any change.

## Fix

Summaries also name what has left the pool. A payment that any of the three builders has dropped, and has not taken back in six seconds, goes by courier. See [the watch](payment-is-watched-once.md).

We did not have the pool retry a displaced package at once. That would undo every honest replacement in which a sibling pays.

## Cost

One of a node's three builders can learn whether a payment is the node's, by saying that it has dropped it. That is limited to four payments a second.
A loss at the other builders alone is noticed only once three blocks have left the payment out.
