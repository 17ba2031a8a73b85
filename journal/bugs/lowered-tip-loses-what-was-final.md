# lowered-tip-loses-what-was-final

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent promise check
- **Cases:** none
- **Tests:** `what_was_not_final_while_a_tip_was_lower_comes_back_from_a_neighbour_that_kept_it`

## How it showed

In the promise check's `gossip` profile, seed 7403, a builder went down four blocks and made five within a second. It then lacked three time-locked transactions for 22 s, although it would have taken them.

## Cause

They were not final on the lower tip, so the builder dropped them. Its neighbours moved in one step, kept them, and had no reason to offer them again.

## Fix

A node syncs with its neighbours after each block, until it has outgrown a branch that it went down from.

## Cost

A pool sync on each link, at a node that has been told `invalidateblock`. Blocks that come together share one or two.
