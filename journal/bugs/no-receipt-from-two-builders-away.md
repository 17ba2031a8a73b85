# no-receipt-from-two-builders-away

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `receipts_come_from_a_builder_two_builders_away`
- **Tests:** none

## Known issue

Without a courier, `holding` leaves out a builder that is two builders away.

## How it showed

- **Steps:** Only builder 0 has an address. A relay's peer is builder 1. Submit a package there.
- **Expected:** `holding` 3, as at a relay whose peer is builder 0.
- **Got:** `holding` 2 for the 30 s that were watched. All three hold it.

## Cause

A builder passes a request only to wanted builders to which it has a link, and drops the rest (`crates/delivery/src/endpoint/exchange.rs:191`). Lines are those of 5c6418f6.
