# twins-differ-on-a-beaten-ancestor

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a long run of the model of twins
- **Tests:** `seeds_that_once_failed_pass`, `a_beaten_ancestor_is_withheld_although_this_pool_has_it`

## How it showed

In seeds 20030 and 20151 of `twins_offer_the_same`, a fired ladder's ancestor is bumped, and only one of two relays withholds the rung that descends from it. Seed 20030 no longer failed at f7429a71.

## Cause

In 20151 one relay was down when the ladder's parent confirmed. When it fired the ladder, the ancestors of that rung were saved but not pooled. A firing took its ancestors from the pool alone, so that relay's record had none to withhold.

The first guess was wrong for this seed, and was a bug all the same. An ancestor was noted as beaten only while the pool lacked it. A node that imported a child while a peer's copy of the beaten parent was pooled sent that parent to the builders.

## Fix

A firing [takes saved ancestors too](evicted-fee-coin-keeps-a-justice-armed.md), and that alone passes the seed. The records alone now decide what is beaten. Both seeds are among those that always run.

## Cost

While a node has any ended record, each reconciliation looks in the index for the rivals of pooled ancestors too.
