# reorganization-never-ends

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_reorganization_ends_while_replacements_arrive`, `reorganization_of_ordinary_payments_ends_while_others_arrive`, `replacements_do_not_hold_back_the_block_after_a_reorganization`
- **Tests:** `a_reorganization_ends_whatever_is_admitted_between_its_slices`, `replacements_in_hard_clusters_do_not_keep_a_surplus_in_the_pool`, `a_block_does_not_wait_for_a_reorganization_s_surplus_to_be_evicted`

## How it showed

Six blocks with 20,000 payments were undone, and 20,000 pooled ones each spent two of their outputs. Under 500 bumps a second the node stayed on
the losing branch for over 100 s. Replacements in hard clusters also held back the next block after a reorganization that had overfilled the pool.

## Cause

Such payments join nearly everything into one group, which is planned as a whole. Each admission dissolved the plan, and each slice then made it again
and got one transaction further. Separately, nothing was evicted while any cluster was not optimal, and each replacement left some more.

## Fix

The first pass goes over each transaction once, and leaves aside whatever is joined to a change. That is planned in at most eight more slices, each twice
as long as the last, and the eighth goes on until it is done. A slice does not stop just after a large group. So the large group is usually planned once.

Making the first plan's trimming final was considered, and is not needed. The outcome is exactly that of a pool which took the same packages first.

Eviction waits for the clusters that the switch left, and after those only for its victim's. What replacements add meanwhile goes to the headroom.
That alone still let them slow the next block on a busy machine, so a block no longer waits for the eviction at all.
The `reorg` scenario now has pooled payments that spend two undone outputs, and bumps of them.

## Cost

Under a flood the last slices are longer than 2 ms. One is as long as it takes to plan the largest group, as before. Among replacements, the order
of eviction can miss a worse chunk in a cluster that has yet to be linearized.
