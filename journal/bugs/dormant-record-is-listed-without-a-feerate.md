# dormant-record-is-listed-without-a-feerate

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `every_record_at_risk_has_a_feerate`
- **Tests:** none

## Known issue

`listatrisk` can give a `feerate` of null.

## How it showed

A labelled child whose parent its wallet has replaced is in `listatrisk` with `"feerate": null`. rpc.md does not mark that field as optional, so a typed client fails on the whole page.

## Cause

`saved/src/risk/listing.rs` sums no transactions, and 0/0 is written as null. That is by reading. Count the withheld ones too.

## Left to try

No cure has been built. The idea under Cause is untried.
