# swapped-witness-gets-honest-nodes-banned

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent test of validity and policy
- **Cases:** `a_swapped_witness_does_not_get_a_relay_banned_with_no_fault`, `a_swapped_witness_does_not_get_a_relay_banned_by_a_builder_that_restarts`
- **Tests:** `a_fresh_pool_takes_whatever_witness_a_swap_or_a_reorganization_has_let_in`, `a_refusal_says_whether_a_block_could_hold_the_transaction`, `a_swapped_witness_does_not_get_a_relay_banned_by_a_builder_that_restarts`

## How it showed

A stranger spent P2WSH of a script that is a 65-byte point with three witness items, and then sent the same txid with two. The relay swapped that witness in and passed it on. Every node that lacked the heavier twin refused it and banned the relay for ten minutes, so its next rescue reached no builder.

## Cause

A swap checked weight and signatures, and no policy. One rule of policy depends on the witness: a key must be compressed. Its refusal had the reason of a bad signature, for which a sender is banned.

## Fix

One function, `policy::check_anywhere`, has all that every pool asks of a transaction's bytes. A swap, a carrier's proof and the choice of what may be sent all call it, and a reorganization's return runs the same checks.

A refusal also says whether a block could hold the transaction. Nobody is banned for such a one: dust, a size, or a long key. Its work is still charged to the sender.

## Cost

A lighter twin is checked once more. A peer that sends dust keeps its link, within its allowance of work. Neither was measured.
