# last-builder-needs-a-named-peer

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `limit_builder_that_was_long_down_needs_a_named_peer`
- **Tests:** none

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

If all the builders have been down for ten block intervals and only some come back, those answer -28 unless a relay that they name is ready. Name a few relays in `peers.addnode`, or call `assumeready`.

## Cause

Anybody can get into an address book, and show an old tip from there. Only a tip's age tells that from the truth, and here the true tip is old too. Believing such a peer would trade this wait for a wrong answer.

## Why no fix is possible

Take a builder that starts with an old tip, hears no fellow and no named node, and is shown the same tip by peers from its address book. In one history all the builders were down, and it should answer. In the other a fellow has made
blocks all along and is out of reach, and those peers are an attacker's or are cut off. It should not answer, and above all not build. The two look alike: an attacker can get into any address book and wait there, and the only
proof that he cannot forge is a recent block, of which the first history has none. One of the two must go wrong, and a restart may cost time but never a right answer. Only the operator knows which peers are his, or that the others are down.
