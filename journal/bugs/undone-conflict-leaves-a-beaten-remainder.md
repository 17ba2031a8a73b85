# undone-conflict-leaves-a-beaten-remainder

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `bump_ends_the_remainder_of_an_undone_conflict`
- **Tests:** none

## Known issue

If a reorganization undoes a conflict of a package's child, a later bump of that package does not stop the node from offering the old parent.

## Conditions

Save a parent and a child with a fee coin. A block spends the fee coin, and is undone. Bump both, with the same coins, which supersedes the record. Abandon the bump, and restart every node. The old parent goes to the builder again, although "a beaten transaction is never offered again". It does not without the undone block.

By reading, in a group it is enough that one member saw the losing block. A bump of the child alone leaves the same remainder behind.

## Cause

`save_survivors` in `crates/saved/src/survivors.rs` saves the parent as a remainder. `revive` in `crates/saved/src/reconciler/mod.rs` reopens the whole record and leaves that remainder beside it. The bump also spends the fee coin, which the remainder does not, so `margin_sat` in `crates/saved/src/supersede.rs` ends only the whole record. Only an abandonment looks for a record's remainders (`remainders_of` in `crates/saved/src/calls/relations.rs`).
