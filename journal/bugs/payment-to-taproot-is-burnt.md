# payment-to-taproot-is-burnt

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 070efa2
- **Cases:** none
- **Tests:** `the_bip_341_transaction_verifies_and_no_changed_signature_does`, `a_taproot_payment_at_a_tenth_of_a_sat_is_relayed_replaced_and_confirmed`, `paying_what_cannot_be_spent_needs_a_maxburnamount`

## How it showed

A payment to Taproot, P2SH or P2PKH was accepted with `maxburnamount` at 0, and could never be spent. `submitladder` took even an `OP_RETURN` of any value.

## Cause

The chain knew three kinds of output, the guard knew only `OP_RETURN`, and ladders did not pass through the guard.

## Fix

[Every kind of address can be spent](../standard-outputs.md). The guard counts all other scripts, in ladders too.
