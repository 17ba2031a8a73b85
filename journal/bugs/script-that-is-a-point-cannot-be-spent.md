# script-that-is-a-point-cannot-be-spent

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of validity and policy
- **Cases:** `any_script_that_hashes_to_a_p2wsh_program_spends_it`
- **Tests:** `a_fresh_pool_takes_whatever_witness_a_swap_or_a_reorganization_has_let_in`, `any_script_that_hashes_to_a_p2wsh_program_spends_it`

## How it showed

A spend of P2WSH with two witness items was refused for an uncompressed key, if its script happened to be a 65-byte point. That was the way into [a ban of honest nodes](swapped-witness-gets-honest-nodes-banned.md).

## Cause

The rule for keys went by the witness alone.

## Fix

It now looks at the coin, and holds only for P2WPKH, whether or not P2SH wraps it.

## Cost

A reorganization keeps one more byte for each output that it returns.
