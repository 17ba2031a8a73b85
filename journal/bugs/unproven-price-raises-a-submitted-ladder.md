# unproven-price-raises-a-submitted-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_price_without_a_quorum_raises_no_ladder_that_is_submitted_or_repeated`

## How it showed

A model review suspected it. At a relay with a full pool and no quorum of reports, after dear blocks, a repeat took a ladder from 2,000 to 128,000 sat. A new one started there.

## Cause

Only the background look ignored the unproven price. A call chose its rung by it, since it ruled out the cheaper ones.

## Fix

Whatever judges a rung uses one price, `Context::rung_price`.

## Cost

Until a quorum has reported, such a relay accepts a ladder on a rung that it would refuse as a plain package. The ladder climbs when the builders answer.
