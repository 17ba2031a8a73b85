# refusal-names-a-floor-that-it-does-not-use

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** doing a provider's work with Core Lightning
- **Cases:** `refusal_names_the_feerate_that_its_quote_comes_to`
- **Tests:** `refusal_names_the_feerate_that_its_quote_comes_to`

## How it showed

A refusal said "under the floor of 2.008 sat/vB", and its shortfall came to 50 sat/vB.

## Cause

The words named the first rule that the package broke, and the quote pays for all of them. [A full pool](mempoolminfee-is-under-the-real-floor.md) asks for more than its floor.

## Fix

The words name the highest of the minimum, the floor, and the price of the room that this package needs.

## Cost

A refusal walks the chunks that the package would evict.
