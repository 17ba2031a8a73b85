# resending-shows-a-payments-source

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the independent test of delivery
- **Cases:** `payment_stays_off_the_courier_when_that_is_forbidden`
- **Tests:** `a_payment_that_is_sent_again_goes_through_a_carrier`, `a_payment_that_lost_blocks_held_is_offered`

## How it showed

- **Steps:** Set it to false. Send a payment, and confirm it. Rule its block out at the builders.
- **Expected:** The courier says nothing of it.
- **Got:** After 10 s the node asks every builder about it on its own links. `ferro_courier_requests_total` goes from 0 to 2, and the node has no other record. A question has eight bytes of the txid.

## Cause

`offer_once` hands over every record as `Effect::Package` (`crates/saved/src/cache.rs:237`), and `resending.rs` includes payments. Lines are those of 5c6418f6.

## Fix

A record that is sent again takes the ways that it would take if it were open. So a payment goes through carriers, and by courier only as a last resort that the operator allows. With the default settings it had gone straight to the courier too.

Leaving payments out would have been shorter, but builders that have lost a block would then never get them. So [carriers now take confirmed transactions](../carrying-what-has-confirmed.md).

## Cost

Reasoned: such payments go at the pace of a node's retries, 16 KiB a second, so 16,384 of them take about three minutes. If every carrier has pruned their block, the last resort takes four a second for five minutes, or none if it is forbidden.
