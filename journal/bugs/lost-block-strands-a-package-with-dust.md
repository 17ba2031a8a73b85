# lost-block-strands-a-package-with-dust

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `rescue_with_ephemeral_dust_is_offered_to_a_builder_that_lacks_its_block`
- **Tests:** `a_confirmed_transaction_with_dust_is_sendable_if_it_keeps_the_policy`

## How it showed

A rescue confirms whose parent has ephemeral dust that is no P2A anchor. The builder rules that block out and restarts, while the wallet's node keeps it. Neither transaction reaches the builder in 30 s.

## Cause

A node sends only what keeps the policy, and only its coins show that a parent with dust pays no fee. A confirmed parent has spent them, so it was left out.

## Fix

For a transaction that the node has verified, spent outputs count too. The sender, a carrier and a builder all use that one function.

## Cost

None, by reasoning. A node that has pruned the spending block may no longer know those outputs.
