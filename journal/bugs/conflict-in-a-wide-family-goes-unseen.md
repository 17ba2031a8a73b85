# conflict-in-a-wide-family-goes-unseen

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_record_with_no_room_for_a_conflicted_ancestor_is_unknown_until_that_confirms`, `such_a_record_names_the_last_ancestor_that_it_lacks_and_can_be_abandoned`

## How it showed

A wallet swept 600 deposits from the last block. That block was undone, and one of the last 88 deposits was double-spent. The package read as `waiting` for good, although the node had read the undone block.

## Cause

A record takes in ancestors until it has 512 transactions. Nothing was known of the rest.

## Fix

A full record *watches* up to 2,048 more, which covers every parent that a standard transaction can have. They are kept once with the [shared ancestors](records-grow-in-a-reorganization.md), so they outlast a restart. Each look checks their coins like those of sketches, and the record gets a look after each block.

Keeping only a sketch of the ancestor that lost would miss a conflict that confirms a block later.

## Cost

A look at such a record asks the chain about up to five times as many transactions. The watched ones take up to half of the room for shared ancestors. They are neither offered nor exported. Beyond these bounds, and at a node that never saw the undone blocks, [the conflict still goes unseen](conflict-of-a-distant-ancestor-goes-unseen.md).

## Replaced

That mechanism is gone. Such a record is now [`unknown`](../unknown-state.md).
