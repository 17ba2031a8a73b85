# damage-freezes-every-ladder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent review of what the documents admit
- **Cases:** none
- **Tests:** `blocks_raise_a_ladder_from_before_a_loss`, `a_ladder_from_before_a_loss_outbids_what_comes_after_it_was_seen_alone`, `a_ladder_from_before_a_loss_leaves_alone_what_a_builder_had_in_its_place`

## How it showed

After any damage to a lone node's store, every earlier ladder climbed only for its deadline, until an operator acted. A rival could confirm unanswered, and a ladder that blocks passed over ended on its top rung.

## Cause

A lost record may have been the bump that ended the ladder, and a ladder must not outbid its own bump. So none climbed at all.

## Fix

Such a bump was sent before the node started. So a ladder now leaves alone only a double-spend that it meets before it has had [nothing in its place for ten seconds](../../crates/saved/src/ladder/trust.rs). From then on it climbs as usual. The first form of this [trusted it too soon](ladder-outbids-its-lost-bump.md).

Asking the salvage which ladders the lost bytes could have ended was rejected. A lost sector does not say what it held.

## Cost

A ladder whose abandonment was lost was already offered again, and now it also climbs before its deadline. A true rival that came while the node was down looks just like a lost bump, so it is still outbid only for the deadline or after `markcomplete`.
