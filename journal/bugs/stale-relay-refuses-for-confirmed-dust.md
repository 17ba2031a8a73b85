# stale-relay-refuses-for-confirmed-dust

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_stale_relay_does_not_refuse_a_sweep_for_its_parents_dust`
- **Tests:** `a_relay_that_is_cut_off_refuses_nothing_for_what_its_pool_may_have_lost_to_a_block`

## How it showed

A commitment with ephemeral dust was pooled, and confirmed after the relay was cut off. A wallet swept its other output there while `may_be_stale` was true, and got `missing-ephemeral-spends` in place of -28. A relay that had the block accepted the sweep.

## Cause

The list of refusals that a block could lift lacked this one, `too many potential replacements`, and a refusal for fee that has no quote.

## Fix

The list is turned round. A stale relay passes on a refusal only if every node would give it, if it lies in the call or in this node's disk, or if it has a quote. Any other is -28.

## Cost

A cut-off relay gives -28 for some packages that no block would have helped.
