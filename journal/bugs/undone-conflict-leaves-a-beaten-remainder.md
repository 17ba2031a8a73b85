# undone-conflict-leaves-a-beaten-remainder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `bump_ends_the_remainder_of_an_undone_conflict`
- **Tests:** `a_bump_ends_the_remainder_of_an_undone_conflict`

## How it showed

Save a parent and a child with a fee coin. A block spends the fee coin, and is undone. Bump both, with the same coins, which supersedes the record. Abandon the bump, and restart every node. The old parent goes to the builder again, although "a beaten transaction is never offered again". It does not without the undone block.

By reading, in a group it is enough that one member saw the losing block. A bump of the child alone leaves the same remainder behind.

## Cause

The conflict saved the parent as a remainder. The reorganization reopened the whole record, and left that remainder beside it. The bump also spent the fee coin, which the remainder did not, so it ended only the whole record.

## Fix

A bump that supersedes an open record also ends each remainder of it in which it beats a transaction (`end_remainders` in `crates/saved/src/calls/survey.rs`). Their other members go on as usual.

## Cost

One more look into the catalog for each member of a superseded record, which was not measured. A parent that the bump does not beat stays saved in its remainder, and outlasts the bump's abandonment.
