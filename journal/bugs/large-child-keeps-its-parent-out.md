# large-child-keeps-its-parent-out

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a random history of `delivery_model.py`
- **Cases:** none
- **Tests:** `a_parent_that_fits_a_full_pool_gets_in_although_its_child_does_not`, `a_full_pool_takes_as_much_of_a_chunk_as_fits`

## How it showed

Gossip offers a payment together with the child that pays for it. A full pool that had room for the payment, but would have had to evict better ones for both, took neither.
`delivery_model.py --seeds 7006 7006 courier_off` found it.

## Cause

A package that was refused only for its feerate left no remainder to try, since every part of a chunk pays less than the whole. But at the very bottom of a full pool a smaller part has less to evict.

## Fix

If such a package beat the floor, each member is tried with its ancestors, smallest first, up to 512 KiB in all. Trying only what is left without the last child would have missed a longer chain.

## Cost

At the bottom of a full pool, a refused package of *n* members takes up to *n* − 1 more verdicts. Those that fail count as its link's waste, which only puts its turns off.
