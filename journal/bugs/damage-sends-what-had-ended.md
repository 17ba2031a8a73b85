# damage-sends-what-had-ended

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `one_bad_sector_makes_no_wallet_pay_twice`, `one_flipped_bit_fires_no_disarmed_record`, `damage_at_a_few_places_lets_out_nothing_and_stops_nothing_later`
- **Tests:** `no_bad_sector_takes_an_ending_before_or_after_cleaning`, `the_disk_is_told_to_keep_abandonments_and_disarmings_twice_and_nothing_else`, `one_bad_sector_makes_no_wallet_pay_twice`

## How it showed

A wallet abandons a payment, and pays with another coin. One 4 KiB block of `saved/` is lost. At its start the node knows of the damage, and still sends the abandoned payment at once, so both confirm. One flipped bit in a tombstone is enough to fire a close that `abandonarmed` had ended, although the row's deletion beside it is intact. It breaks the promises on ended records and removals ("no salvage undoes it"). operating.md admits it in one line, and the page lost-bump-leaves-nothing-offered explains why paying twice is the worse outcome.

## Cause

An ending and its note were neighbours in one file, and in a damaged commit no deletion is believed. Flips and zeroed ranges at 69 places showed which bytes do it. f7429a71 does it too.

## Fix

The store [keeps abandonments and disarmings twice](../damage.md#endings-are-kept-twice), 8 KiB apart, and so does cleaning.

## Cost

An acknowledgement still takes one sync. Up to ten more a second follow in the background, each with 8 KiB of filling. The first start after an upgrade writes the old endings again.
