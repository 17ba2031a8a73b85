# armed-claim-fires-beside-its-parents-rival

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `an_armed_claim_stays_hidden_while_a_rival_of_its_parent_is_pooled`
- **Tests:** `a_saved_parent_that_is_under_the_floor_and_has_a_rival_is_missing`

## How it showed

A wallet has saved its commitment, and armed a claim on it. Fees rise, the commitment is evicted, and the partner's is pooled. When the claim's lock ends, the node sends it with the wallet's commitment, and they replace the partner's. So a claim and its preimage become public, and it pays 50,000 sat, for a parent that a rival keeps out. Without the rise of fees it stays `armed`. It breaks "a saved parent that **only** its fee keeps out counts as pooled". This is what the tower's seeds 700273, 700366 and 701215 found, and what the page evicted-fee-coin-keeps-a-justice-armed says must not happen.

## Cause

`is_replaced` is false for any record that is under the floor, whatever the pool holds (saved/src/status.rs), and saved/src/watch/parents.rs takes that answer. That is by reading, and both orders of the rise and the rival show it. In `Parents::among`, count a parent as missing if the pool has a double spend of it or of an unconfirmed ancestor. The rule is new since f7429a71.

## Fix

[The rule for parents](../present-parents.md) counts one as missing while the pool has a rival of it or of an unconfirmed ancestor.

## Cost

See that page.
