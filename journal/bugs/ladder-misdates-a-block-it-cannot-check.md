# ladder-misdates-a-block-it-cannot-check

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_wrong_clock_at_a_builder_that_cannot_be_asked_changes_no_climb`, `old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_while_it_is_down`

## Known issue

If a builder's clock is wrong and a ladder's node cannot ask it, having no link to it or an older version at the other end, the ladder can skip a rung or pay one too many for each block that this builder makes within that error of the rung being shown. The same goes for a block from `submitblock` or an older builder within a second of it, or in a rush of such blocks; for blocks that come late to a node whose own clock was meanwhile set back, or set twice, or set and the node restarted; and at a node without a courier whose dialled peers all lie about the time. The deadline is met all the same: keep clocks right, and the courier on at nodes that hold ladders.

## Cause

Only a block's builder knows when it was made. Without a round trip to that builder, a new block under a slow clock looks like an old one that came late.
A header that a client has chosen cannot be given a finer date, since that would change its hash.
The moment at which a rung was shown is kept by the node's own clock, and is moved only for one jump forward that the node has seen.

## Tried

[Asking the builders](late-old-blocks-count-at-an-unproven-clock.md) and [dating to the millisecond](ladder-skips-a-block-of-its-own-second.md) cured most of it, and [a clock that is put forward](clock-put-forward-ages-a-ladder.md) is now allowed for.

## What is left, and why

- **A builder that nobody can ask for the node.** Take a block that was made just after the rung under a clock that is an hour slow, and one that was made an hour before it and held up by a cut. The node hears the same bytes at the same moment, and owes a rung for only the first.
  With an older program at the builder or on the way, no cure is possible. With new ones, relays could carry a question there and a signed answer back. That is a new kind of relayed message, with a signature for each asker at each builder, and it was not built for the sake of one rung.
- **Blocks alone** can show that a builder's clock is fast, and never that it is slow. Nobody could correct such an estimate, and [one that outlived its truth](late-old-blocks-count-at-an-unproven-clock.md) stopped every climb for an hour. That is worse than paying a rung too many.
- **A header that a client chose** says only its second, and a finer date would change its hash. The builder would have to sign a second statement, and every relay would have to keep and carry it. That was not built either.
- **Peers that all lie** are all that a node without a courier hears. It cannot tell them from honest peers and a wrong clock of its own, so no cure is possible.
- **A clock that is set while the node is down** looks like a longer absence. Each ladder's note would have to hold every builder's clock, and would no longer fit [a spare](rung-is-lost-with-a-full-disk.md). After a clock is set back, one reading names two moments, so the node counts every block and errs towards paying. Both could be cured with a larger note, and neither was built.
