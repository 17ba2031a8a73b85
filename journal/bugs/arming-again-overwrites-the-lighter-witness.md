# arming-again-overwrites-the-lighter-witness

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `arming_again_keeps_the_lighter_witness`
- **Tests:** `it_fires_with_the_lightest_valid_witness_of_its_armings`, `arming_again_keeps_the_lighter_witness`

## How it showed

A timelocked sweep that pays 2,000 sat is armed, and then armed again with a padded witness. Both calls succeed. It fires with the padding, pays under the minimum, and never reaches the builder. While a parent is missing, a bad signature replaces a good one in the same way.

This is a form of [repeat-overwrites-the-lighter-witness](repeat-overwrites-the-lighter-witness.md) that its fix misses. 5c6418f6 does the same.

## Cause

A repeat's bytes were written over the row's.

## Fix

The row keeps the earlier witnesses beside the new one, and the firing takes the lightest valid one of each transaction. Choosing at the call would not work while a parent is missing.

## Cost

An armed row takes a byte more, and the witnesses that it keeps: the three lightest earlier ones of each transaction, within 128 KiB in all. Those count towards the quota. A row that has any verifies them on the main loop when it fires. Nothing was measured.
