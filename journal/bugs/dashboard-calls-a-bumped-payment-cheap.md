# dashboard-calls-a-bumped-payment-cheap

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `dashboard_does_not_call_a_bumped_payment_cheap`
- **Tests:** none

## Known issue

The dashboard shows a parent's own feerate, although a later child pays for it.

## How it showed

A parent of 300 sat whose child pays 60,000 is in the builder's template. Its row still says 2.73 sat/vB, and that it pays less than the next block.

## Cause

The row uses the saved priority, and not the present chunk.

## Left to try

No cure has been built. The idea under Cause is untried.
