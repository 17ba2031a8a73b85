# template-is-invalid-at-extremes

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_template_is_valid_whatever_its_fees_add_up_to`
- **Tests:** `a_block_is_valid_whatever_its_fees_add_up_to`, `a_template_has_no_more_transactions_than_a_block_may`

## How it showed

With over 21,000,000 coins of fees in the pool, every block from the template failed with `bad-txns-vout-toolarge`. With very large blocks, a template could
have more transactions than a block may.

## Cause

A template knew only the limit on size, and the coinbase claimed all fees.

## Fix

One function says what a coinbase claims, for builders and for `getblocktemplate`, and stops at 21,000,000 coins. A template stops at 2,097,151 transactions.

## Cost

Fees beyond that in one block go unclaimed.
