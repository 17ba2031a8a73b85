# builder-that-was-away-gives-no-quote

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as S27 in `watching+gossip`
- **Cases:** `builder_that_was_away_gives_no_quote`
- **Tests:** none

## Known issue

After a reorganization, a node without a courier may not list the refusal of a builder that was cut off when the payment was sent. `holding` is right, so take a builder that stays in neither list for one that refuses, or turn the courier on.

## Conditions

The node's carrier is a builder. A payment confirms while another builder is away, and a reorganization then revives it. That builder holds a conflict. Its quote was still missing 12 s later.

## Cause

This is inferred from the rules, and not traced in the code. A builder passes a parcel on only once, and did so while the other was away. Afterwards that one is only asked whether it holds the payment, which brings no quote.
