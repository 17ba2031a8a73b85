# unrelated-damage-stops-intact-ladders-and-closes

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `an_intact_ladder_outbids_its_rival_after_unrelated_damage`, `an_intact_timed_close_fires_after_unrelated_damage`, `damage_at_a_few_places_lets_out_nothing_and_stops_nothing_later`, `early_damage_does_not_vouch_for_an_old_copy_or_a_lost_tail`
- **Tests:** `no_write_is_spared_if_a_later_one_is_lost_however_cleaning_has_moved_them`, `every_write_after_the_last_damaged_byte_is_spared`, `damage_before_a_close_spares_it_unless_it_was_imported`, `an_intact_timed_close_fires_after_unrelated_damage`

## How it showed

One bit flips in a payment that was saved before a ladder, and a rival of 2,500 sat comes while the node is down. The ladder is intact and reaches 1,024,000 sat, but does not climb, and after 20 s the rival confirms. Its deadline is 48 blocks away, and is no help. Without the flip it outbids the rival at once. The same flip keeps an intact timed close `armed`, six blocks past its lock, and `listatrisk` is empty. `/health` is 503 in both. It breaks the promises on climbing and firing. operating.md says that such a ladder "climbs only for its deadline", and not that it loses the coin.

## Cause

Any ladder that was older than the *end* of the salvaged log was doubted, in case its rival was a lost bump, and any slot was held. Here all the damage lay before they were written, so no bump or later state could be lost. f7429a71 stops the ladder too.

## Fix

[Only what was saved before the last damaged byte](../damage.md#only-what-came-before-the-damage-is-doubted) is doubted. A tick in each commit tells which that is, wherever cleaning has moved it.

## Cost

Twelve bytes in each commit, within `ferro data 4`. What d8508d99 wrote has no ticks, so any damage among it doubts all of it.
