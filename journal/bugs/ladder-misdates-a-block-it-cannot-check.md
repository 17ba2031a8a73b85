# ladder-misdates-a-block-it-cannot-check

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_wrong_clock_at_a_builder_that_cannot_be_asked_changes_no_climb`, `old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_before_they_come`

## Known issue

If a builder's clock is wrong and a ladder's node cannot ask it, having no link to it or an older version at the other end, the ladder can skip a rung or pay one too many for each block that this builder makes within that error of the rung being shown. The same goes for a block from `submitblock` or an older builder within a second of it, or in a rush of such blocks; for blocks that come late to a node whose own clock was set meanwhile; and at a node without a courier whose dialled peers all lie about the time. The deadline is met all the same: keep clocks right, and the courier on at nodes that hold ladders.

## Cause

Only a block's builder knows when it was made. Without a round trip to that builder, a new block under a slow clock looks like an old one that came late.
A header that a client has chosen cannot be given a finer date, since that would change its hash.
The moment at which a rung was shown is kept by the node's own clock, and is not moved when that is set.

## Tried

[Asking the builders](late-old-blocks-count-at-an-unproven-clock.md) and [dating to the millisecond](ladder-skips-a-block-of-its-own-second.md) cured the rest.
To reach a builder that is not linked, relays would have to carry a question there and a signed answer back. Such an answer could also date a block whose header a client chose, and a ladder's moments could move with a clock that the builders show to have been set.
None of that was built, and nothing shows that it cannot be.
