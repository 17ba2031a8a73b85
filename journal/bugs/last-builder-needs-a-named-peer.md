# last-builder-needs-a-named-peer

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** `limit_builder_that_was_long_down_needs_a_named_peer`
- **Tests:** none

## Known issue

If all the builders have been down for ten block intervals and only some come back, those answer -28 unless a relay that they name is ready. Name a few relays in `peers.addnode`, or call `assumeready`.

## Cause

Anybody can get into an address book, and show an old tip from there. Only a tip's age tells that from the truth, and here the true tip is old too. Believing such a peer would trade this wait for a wrong answer.
