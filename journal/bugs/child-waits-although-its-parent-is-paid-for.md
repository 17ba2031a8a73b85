# child-waits-although-its-parent-is-paid-for

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent promise check
- **Cases:** `a_child_follows_the_parent_that_its_sibling_paid_for`
- **Tests:** `a_child_follows_the_parent_that_its_sibling_has_paid_for`, `small_children_cannot_make_a_flood_of_their_heavy_siblings`

## How it showed

A full pool refused a child together with its cheap parent. Another child then paid for that parent, and gossip did not bring the first one again, although it now beat the floor.
The [promise check](../runs/promises.md) found it, as a package that was 18 s late at every builder. With two nodes and no fault it was still missing after 30 s. 33d1d67 does the same.

## Cause

The refusal was right when it was made. The neighbour offered only what entered its pool, and the orphanage did not wait for a refused package's own members.

## Fix

When a transaction enters whose ancestor is paid for by a child, that ancestor's other descendants are offered to whoever has not lately been told of them. One that has been told keeps
the package as an orphan, which now wakes when one of its ancestors enters. Offering only to neighbours whose floors had kept it out was tried first, and missed a full pool whose floor had not risen.

At first there was no bound. A model review's 60 small children then had 23 MB of siblings offered again, which counts as a flood at every node that they reach.

## Cost

Eight bytes on each link for each such relative, at most once in four seconds. They pass through the pacer. Those of over 2 KiB are held to 256 KiB a second, and the rest of them are left to pool sync.
