# damaged-pieces-are-found-one-at-a-time

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's trial on real processes
- **Cases:** `relay_with_many_damaged_pieces_follows_a_reorganization`
- **Tests:** none

## Known issue

A node with many damaged files in `chain/snapshot` can take hours to make new coins. Stop it, delete that directory, and start it again.

## Conditions

The node needs a snapshot, because its coins are damaged or it must undo a pruned block, and many of the pieces that it has are damaged. A snapshot of 2 MB took 42 and 75 s. One of 27 MB was not loaded after 90 s.

Twice, with only a few damaged pieces, a relay did nothing for a minute between two tries. So did two whose disk was full for a few seconds as they began to fetch. That is not traced, but it fits two of the module's waits of 30 s in a row.

## Cause

A survey only lists the names of pieces. Loading stops at the first bad one, deletes it, and begins again two seconds later. So the time grows with the square of the size.
