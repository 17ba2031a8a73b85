# stuck-payments-shut-out-a-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** situations from other programs' public reports
- **Cases:** `stuck_cheap_payments_do_not_shut_out_a_justice`, `a_justice_beyond_the_quota_is_sent_and_said_to_be_unsaved`
- **Tests:** `each_rise_of_the_price_makes_room_and_the_rest_is_sent_unsaved`

## How it showed

Strangers broadcast 4,877 payments at 2 sat/vB, which filled a quota of 1 MiB. Fees rose, and the payments were evicted. A justice of 500 sat/vB then got `storage-failed` through `ferro electrum`. With the default quota, 2,711 mostly large payments did the same in 56 s.

## Cause

A saved record is never dropped, and one that has fallen under the price never confirms. The quota counted all open records alike, so those held their room for good.

## Fix

A record at the going price is measured only against the open records that still pay that price. A cheaper one is measured against all. So each rise of the price makes room, and four quotas bound the sum.

A package at that price that still finds no room is pooled and sent as a new record would be, and is looked after for 12 s. Its caller gets error -20, which says so, with `sent: true` and `saved: false`. The log warns once a minute, and `ferro_submissions_total` counts it as `stranger-unsaved`.

## Cost

Strangers' open records can take four times the disk. A full relay does not show an unsaved package, or price rivals against it.

## What was tried

These were worked out, and not built.

| Cure | Why it fails |
|---|---|
| Drop the cheapest records | They were acknowledged. |
| Keep a fixed share for the going price | Payments that were saved in it fall under the next price, and fill it too. |
| No bound on the sum | Each small rise of the price would allow another quota. |
| Answer an unsaved package with its txid | `sendrawtransaction` and the Electrum protocol have no room for a remark, and success must go on meaning that it is on disk. |
| Make `/health` 503 | Any stranger could then take the node out of wallets' rotation. |
