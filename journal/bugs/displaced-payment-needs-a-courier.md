# displaced-payment-needs-a-courier

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise, security
- **Found by:** the independent promise check
- **Cases:** none
- **Tests:** `a_payment_that_a_package_displaces_at_the_far_end_returns`

## How it showed

In the [promise check](../runs/promises.md#a-displaced-package-stays-out), with the courier off, a cheap rival and a relative that paid for it replaced a saved package at the builders. They would have taken it back, and lacked it until the next block.

## Cause

The relays kept the package, since the rival alone did not beat it, so no pool on the way saw a change. [The first fix](displaced-payment-is-not-offered-again.md) goes by the builders' summaries, which only a courier hears.

## Fix

A coin that a package leaves cheaper than it was is [a vacancy](gossip-misses-events.md), so the builder asks its neighbours about it.

## Cost

A few more questions about vacant coins.
