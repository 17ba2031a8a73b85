# resending-shows-a-payments-source

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Found by:** the independent test of delivery
- **Cases:** `payment_stays_off_the_courier_when_that_is_forbidden`
- **Tests:** none

## Known issue

A payment that is sent again can go by courier, although the operator has forbidden that.

## How it showed

- **Steps:** Set it to false. Send a payment, and confirm it. Rule its block out at the builders.
- **Expected:** The courier says nothing of it.
- **Got:** After 10 s the node asks every builder about it on its own links. `ferro_courier_requests_total` goes from 0 to 2, and the node has no other record. A question has eight bytes of the txid.

## Cause

`offer_once` hands over every record as `Effect::Package` (`crates/saved/src/cache.rs:237`), and `resending.rs` includes payments. Lines are those of 5c6418f6.
