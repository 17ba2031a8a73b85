# unrelated-damage-stops-intact-ladders-and-closes

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `an_intact_ladder_outbids_its_rival_after_unrelated_damage`, `an_intact_timed_close_fires_after_unrelated_damage`
- **Tests:** none

## Known issue

Damage to one record keeps intact ladders from outbidding rivals, and intact timed closes from firing. Send them again.

## How it showed

One bit flips in a payment that was saved before a ladder, and a rival of 2,500 sat comes while the node is down. The ladder is intact and reaches 1,024,000 sat, but does not climb, and after 20 s the rival confirms. Its deadline is 48 blocks away, and is no help. Without the flip it outbids the rival at once. The same flip keeps an intact timed close `armed`, six blocks past its lock, and `listatrisk` is empty. `/health` is 503 in both. It breaks the promises on climbing and firing. operating.md says that such a ladder "climbs only for its deadline", and not that it loses the coin.

## Cause

Any ladder that is older than the *end* of the salvaged log is doubted, in case its rival is a lost bump (saved/src/reconciler/mod.rs, daemon/src/storage/identity.rs). Any slot is held too (saved/src/watch/clearance.rs). Here all the damage lies before they were written, so no bump or later state can be lost. That is by reading. Doubt only what is older than the last damaged byte, and keep the txids of bumps a second time. f7429a71 stops the ladder too.

## Left to try

No cure has been built. The idea under Cause is untried.
