# conflict-of-a-large-ancestor-goes-unseen

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_record_that_lacks_a_large_ancestor_is_unknown_until_that_confirms`, `large_confirmed_ancestors_leave_a_record_small_enough_to_be_imported`

## How it showed

A wallet claimed an output of a commitment of 42,000 bytes that had just confirmed. The node lost its chain, and meanwhile a reorganization replaced the commitment. The claim stayed `waiting` for ever.

## Cause

A record keeps 32 KiB of its young ancestors, and kept nothing of one that did not fit.

## Fix

Of such an ancestor, and of the young ones behind it, the record keeps a sketch: the txid and the coins that it spends. That is 69 bytes for a commitment. A look that misses the ancestor asks the chain for those coins.

A first try also filed the record under them. Its test passed without that, since every block wakes a record that lacks an input, so it was taken out. [What is left](conflict-of-a-distant-ancestor-goes-unseen.md) is beyond any bound.

## Cost

The sketches share the 32 KiB and the 16 lookups, and get only what whole ancestors leave. An older program imports a record with sketches and passes it on, but makes no use of its confirmed ancestors.

## Replaced

That mechanism is gone. Such a record is now [`unknown`](../unknown-state.md).
