# confirmed-rescue-from-sendrawtransaction-is-forgotten

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** reading, after the rehearsal of 312 nodes
- **Cases:** none
- **Tests:** `a_contract_s_transaction_from_sendrawtransaction_is_kept_for_a_builder_that_lacks_its_block`

## Conditions

A contract's transaction comes by `sendrawtransaction` and confirms on its node's chain, while a builder is out of reach on another branch. That builder got it only with the block.

## Cause

The sender kept a confirmed parcel for all builders only if it had come by `submitpackage`.

## Fix

It keeps any that may have a deadline. Ordinary payments are still [left to the block](../returning-builders.md).
