# courier-offers-no-pieces

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of delivery
- **Cases:** `courier_offers_the_piece_that_builders_would_take`, `a_full_relay_offers_the_builders_a_record_in_pieces`
- **Tests:** `a_builder_takes_the_members_of_a_parcel_that_are_not_pinned`

## How it showed

- **Steps:** At a full relay, submit a parent of 27 sat/vB with a child. The builders hold a pin on the child's other coin.
- **Expected:** The builders get the parent, as they do if it is submitted alone.
- **Got:** No builder has it after 20 s, and all allow it. It arrives only once a block lowers the relay's floor. A sibling that pays for itself is kept out too. The same happens at a roomy node whose only peer is full.

## Cause

Pieces are tried only in the node's own pool (`crates/saved/src/offer.rs:64`). The parcel is always the whole record (`cache.rs:113`). A builder splits a refused parcel only at confirmed members (`crates/delivery/src/endpoint/judge.rs:192`). Lines are those of 5c6418f6.

## Fix

A builder that refuses a parcel tries each member with its own ancestors, one at a time, and then answers with the refusal of the whole. It shares that walk, `Pieces`, with the wallet's node. Sending the pieces as parcels was not tried: it would take several parcels and receipts for one record.

## Cost

No protocol changes. A refused parcel can take one more turn of the intake for each member, and its refusal waits for those. That was not measured. A record that fits no message still has only gossip.
