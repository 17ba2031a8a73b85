# second-builder-prices-its-empty-pool

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `second_builder_gives_no_estimate_from_its_empty_pool`
- **Tests:** none

## Known issue

Of two builders, one that has just started can estimate 1 sat/vB for a moment.

## How it showed

Of two builders with no relay, one is killed and started while six blocks of 30 sat/vB wait. Its own estimate for the next block is then 1 sat/vB for a moment, in 5 runs of 5. ldk-node keeps an estimate for ten minutes.

## Cause

A form that restarted-builder-prices-an-empty-pool left. Not traced.

## Left to try

No cure has been built. The idea under Cause is untried.
