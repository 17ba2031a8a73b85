# late-old-blocks-count-at-an-unproven-clock

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `old_blocks_cost_nothing_at_a_node_that_has_seen_no_fresh_one`

## Known issue

A ladder can pay a rung for each block that is older than itself, if its node is behind without knowing it and gets those blocks in two lots, over 30 seconds apart. The node must also have seen no block arrive on time since it started. A block that its builder dated ahead counts in the same way, so give ladders to nodes that have been following the chain.

## Cause

To such a node, old blocks that come late look just like new ones under a clock that is fast. It takes them for new, since a ladder that stood still could miss its blocks.

## Tried

A block that arrives on time now proves the clock, and that cures every node which has seen one. To trust an unproven clock would stop all climbs for blocks for as long as it is fast. The builders could state their time on the courier's links, which needs a new message and does nothing without a courier.
