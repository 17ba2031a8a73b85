# displaced-payment-needs-a-courier

- **State:** open
- **Rank:** 2
- **Kind:** broken promise, security
- **Cases:** none
- **Tests:** `a_payment_that_a_package_displaces_at_the_far_end_returns`

## Known issue

With the courier off, a counterparty can keep your payment or package out of the next block, although your node shows it as `pooled`. It gives the builders a cheap rival together with a relative that pays for the replacement, and nothing offers yours to them again until a block or a slow sync. Leave the courier on at nodes that wallets use.

## Cause

The relays keep the payment, since the rival alone does not beat it, so no pool on the way sees a change. The builder would take it back, and does not ask.
[The fix for this](displaced-payment-is-not-offered-again.md) goes by the builders' summaries, which only a courier hears. The [promise check](../runs/promises.md#a-displaced-package-stays-out) found it.
