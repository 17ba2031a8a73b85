# two-pruned-relays-carry-no-branch

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_row_of_pruned_relays_carries_blocks_between_builders`, `a_pruned_relay_turns_to_a_builder_for_one_that_is_stuck`

## Known issue

If two builders are cut off from each other, and the relays of the one that is behind all prune and can dial neither the other builder nor a node that keeps every block, it cannot get the blocks that they have pruned. It then lacks what spends from those blocks until the builders meet again. Publish the builders' addresses, or give each a relay that keeps every block.

## Cause

A relay fetches pruned blocks again only for a builder, only from a peer that has them, and only if 256 MiB of them take the builder past its own tip. Doing it for other relays would let any stranger make a whole network download its chain again.

## Tried

A relay that sees a builder stuck, and has no peer with the blocks, now dials the published builders and the bootstrap nodes in turn. That cures it wherever one of those can be reached, at the cost of an outbound slot.

A fix is left to try: passing the request along the row. It needs a new message that names the builder's tip, a proof that a builder is really stuck there, so that strangers cannot send it,
and a rule that keeps relays from fetching for each other in a circle.
