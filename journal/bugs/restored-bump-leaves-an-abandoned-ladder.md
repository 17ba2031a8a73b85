# restored-bump-leaves-an-abandoned-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `a_bump_that_is_restored_before_an_abandonment_leaves_nothing_of_the_ladder`

## How it showed

A wallet abandons a ladder, and later double-spends its parent. A restore brings an old live copy of the ladder, then the double spend, and then the abandonment. The ladder's rungs stay saved as a remainder, and would pay if that parent confirmed after all.

## Cause

The double spend superseded the live copy, and so made the remainder. The abandonment names only the parent. The abandoned copy of the ladder did end such remainders, but not if the node had an ended copy already.

## Fix

An abandoned copy ends its remainders whatever else the node has. One of a later call has a later stamp, and stays.

## Cost

None.
