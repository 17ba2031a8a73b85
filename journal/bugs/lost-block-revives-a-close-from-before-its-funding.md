# lost-block-revives-a-close-from-before-its-funding

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's review of the fixes for merges and damage
- **Cases:** `lost_block_brings_back_no_disarmed_close_that_got_its_funding_later`
- **Tests:** `the_tombstone_of_a_closes_copies_is_kept_twice`

## How it showed

No salvage may undo a removal. A close was armed without `funding`, then with it, and its channel was disarmed. The 4 KiB with those two calls were zeroed. The node started as incomplete, and the builder got the close. d8508d99 fails the control too.

## Cause

The channel's tombstone is kept twice, but does not cover the first copy of the row. The tombstone that does (kind 10) is not among `DISARMINGS` in `disk/endings.rs`.

## Fix

That tombstone is kept twice too.

## Cost

A repeat that gives a row another slot or `funding` writes one more small copy.
