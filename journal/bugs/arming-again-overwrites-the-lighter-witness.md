# arming-again-overwrites-the-lighter-witness

- **State:** open
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `arming_again_keeps_the_lighter_witness`
- **Tests:** none

## Known issue

Arming a transaction again before it has fired replaces its witness, even with a heavier or an invalid one.

## Conditions

A timelocked sweep that pays 2,000 sat is armed, and then armed again with a padded witness. Both calls succeed. It fires with the padding, pays under the minimum, and never reaches the builder. While a parent is missing, a bad signature replaces a good one in the same way.

This is a form of [repeat-overwrites-the-lighter-witness](repeat-overwrites-the-lighter-witness.md) that its fix misses. 5c6418f6 does the same.

## Cause

`put` (`crates/saved/src/watch/draft.rs`) writes the repeat's bytes over the row's. `Armed::follow` keeps only the awaited parents and the height.

## Cure

Keep the lighter witness where both can be checked. Where a parent is missing, keep the earlier one beside the new, and choose at the firing. This was not tried.
