# courier-offers-no-pieces

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `courier_offers_the_piece_that_builders_would_take`, `a_full_relay_offers_the_builders_a_record_in_pieces`
- **Tests:** none

## Known issue

A pin on one child keeps its parent and siblings from the builders.

## How it showed

- **Steps:** At a full relay, submit a parent of 27 sat/vB with a child. The builders hold a pin on the child's other coin.
- **Expected:** The builders get the parent, as they do if it is submitted alone.
- **Got:** No builder has it after 20 s, and all allow it. It arrives only once a block lowers the relay's floor. A sibling that pays for itself is kept out too. The same happens at a roomy node whose only peer is full.

## Cause

Pieces are tried only in the node's own pool (`crates/saved/src/offer.rs:64`). The parcel is always the whole record (`cache.rs:113`). A builder splits a refused parcel only at confirmed members (`crates/delivery/src/endpoint/judge.rs:192`). Lines are those of 5c6418f6.
