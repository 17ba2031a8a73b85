# two-pruned-relays-carry-no-branch

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_row_of_pruned_relays_carries_blocks_between_builders`

## Known issue

If two builders are cut off from each other, and every path between them has two pruning relays in a row, the one that is behind cannot get the blocks that they have pruned. It then lacks what spends from those blocks until the builders meet again. Give each builder a relay that keeps every block, or one that links to other builders.

## Cause

A relay fetches pruned blocks again only for a builder, only from a peer that has them, and only if 256 MiB of them take the builder past its own tip. Doing it for other relays would let any stranger make a whole network download its chain again.
