# bumped-payment-comes-back

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a check of clients' records against the promises
- **Cases:** none
- **Tests:** `a_bumped_payment_stays_ended_in_a_copy_that_lacks_its_confirmed_bump`

## How it showed

A payment was bumped by `sendrawtransaction`, and the bump confirmed. From 24 blocks on, a refill or a restore brought the first back as `conflicted`, where the other nodes knew of no such package. 33d1d67 kept no superseded payments, so it did not do this.

## Cause

As in [replaced-ladder-outlives-its-bump](replaced-ladder-outlives-its-bump.md), the evidence ended first: a confirmed payment is kept for 24 blocks, and what it has conflicted for 144.

## Fix

A superseded record is marked as abandoned once the payment that ended it has confirmed. A black-box check of that fix showed that a backup from before the block lacks the mark. It now has [another](refill-shows-a-replaced-ladder.md).

## Cost

Such a record is listed as `abandoned`, and its version changes, so nodes differ while a block spreads. A look at it reads that payment.
