# idle-node-shows-a-payments-source

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `payment_after_an_idle_day_does_not_show_its_source`
- **Tests:** `a_payment_after_an_idle_day_opens_no_link`

## How it showed

A node whose courier links had closed dialled the builders 0.9 s after a `sendrawtransaction`, although gossip delivered it.

## Cause

It opened its links in order to watch the payment.

## Fix

While `courier.when_gossip_fails` is on, three links stay open from the start, whatever the wallets do. No call opens one.

## Cost

A relay with no wallet must now turn that setting off as well, to spare the builders its links and summaries.
