# damage-sends-what-had-ended

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `one_bad_sector_makes_no_wallet_pay_twice`, `one_flipped_bit_fires_no_disarmed_record`
- **Tests:** none

## Known issue

One bad sector can bring back an abandoned payment or a disarmed close.

## How it showed

A wallet abandons a payment, and pays with another coin. One 4 KiB block of `saved/` is lost. At its start the node knows of the damage, and still sends the abandoned payment at once, so both confirm. One flipped bit in a tombstone is enough to fire a close that `abandonarmed` had ended, although the row's deletion beside it is intact. It breaks the promises on ended records and removals ("no salvage undoes it"). operating.md admits it in one line, and the page lost-bump-leaves-nothing-offered explains why paying twice is the worse outcome.

## Cause

An ending and its note are neighbours in one file. In a damaged commit no deletion is believed, since "a record that comes back does less harm" (store/src/saved/salvage.rs). Only slots are held back. Flips and zeroed ranges at 69 places showed which bytes do it. Write each ending again in a later block, and checksum deletions. While the store is incomplete, hold payments and timed spends from before the damage until their wallet repeats them or their deadline is near. f7429a71 does it too.

## Left to try

Closes are held back. Payments are not held: write abandonments and disarmings twice.
