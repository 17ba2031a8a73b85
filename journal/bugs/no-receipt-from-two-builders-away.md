# no-receipt-from-two-builders-away

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `receipts_come_from_a_builder_two_builders_away`
- **Tests:** `receipts_come_from_the_far_end_of_a_line_of_builders`, `receipts_come_from_a_builder_two_builders_away`

## How it showed

- **Steps:** Only builder 0 has an address. A relay's peer is builder 1. Submit a package there.
- **Expected:** `holding` 3, as at a relay whose peer is builder 0.
- **Got:** `holding` 2 for the 30 s that were watched. All three hold it.

## Cause

A builder passes a request only to wanted builders to which it has a link, and drops the rest (`crates/delivery/src/endpoint/exchange.rs:191`). Lines are those of 5c6418f6.

## Fix

Heartbeats already name each builder's links to the others. A builder now [gives each wanted builder](../../crates/delivery/src/endpoint/mesh.rs) to the link that begins the shortest way there. That holds for its own parcels too, and for any number of builders in between.

## Cost

Reasoned: nothing more is sent where all builders have links to each other. Nothing changes on the wire, and a builder of 5c6418f6 can be the last step.
