# first-submission-saves-a-confirmed-twin

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a reading of the open leads, which real processes then confirmed
- **Cases:** `first_submission_beside_a_confirmed_twin_keeps_its_own_witness`
- **Tests:** `a_call_beside_a_confirmed_twin_keeps_its_witness_if_that_is_valid`, `first_submission_beside_a_confirmed_twin_keeps_its_own_witness`

## How it showed

Somebody pads a transaction's witness so that it pays 0.2 sat/vB, and a block has that twin. The wallet then submits its own, which pays 18. The block is undone, and twelve empty ones leave the transaction out.

## Cause

No pool looks at the witness of a confirmed transaction, so the wallet's might have been invalid, and the node saved the chain's.

## Fix

If a wallet's witness is lighter than the chain's, the node verifies it at once, and saves it if it is valid. The chain still knows the coins that a block has spent. The same holds for a ladder, and for its repeat.

To keep the lighter one unverified passed the case, and would have let a bad witness take the place of a good one. To keep both would have changed the stored format.

## Cost

Those signatures are verified on the main loop, which only a wallet can cause. A stranger's record keeps the chain's witness.
