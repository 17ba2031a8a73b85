# full-relay-hides-a-payment-whose-child-lost

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_full_relay_shows_a_payment_whose_child_alone_was_replaced`
- **Tests:** none

## Known issue

A full relay shows a saved payment's coin as unspent once only its child has been replaced.

## How it showed

A full relay has acknowledged a payment with a child, and the builder holds both. Someone replaces only the child. From then on the relay shows the payment's coin as unspent, and `getrawtransaction` is -5, although the payment is saved, is at the builder, and will confirm. A wallet that believes it spends the coin again. A relay with room shows the payment. It breaks the promises on waiting records and the Electrum server's histories.

## Cause

The builders' answer is kept for a whole record (saved/src/outside/rivals.rs). That is by reading. It is the form that full-relay-shows-what-the-builders-have-replaced lists under Cost. Ask the builders about the rest without the childless member, and hide only what they then refuse. f7429a71 passes the case, so that fix brought it.

## Left to try

No cure has been built. The idea under Cause is untried.
