# ladder-misdates-a-block-it-cannot-check

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_wrong_clock_at_a_builder_that_cannot_be_asked_changes_no_climb`, `old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_while_it_is_down`, `no_setting_of_the_nodes_clock_changes_a_climb`, `setting_the_nodes_clock_changes_no_climb_although_a_builders_is_wrong_too`, `a_relays_wrong_clock_changes_no_climb_although_it_brings_the_blocks_before_the_builder_answers`

## How it showed

If a builder's clock is wrong and a ladder's node cannot ask it, having no link to it or an older version at the other end, the ladder can skip a rung or pay one too many for each block that this builder makes within that error of the rung being shown. The same goes for a block from `submitblock` or an older builder within a second of it, or in a rush of such blocks; for blocks that come late to a node whose own clock was meanwhile set back, or set twice, or set and the node restarted; and at a node whose dialled peers are all wrong about the time, if it has no courier or they bring a block before its builder has answered. The deadline is met all the same: keep clocks right, and the courier on at nodes that hold ladders.

## Cause

Only a block's builder knows when it was made. Without a round trip to that builder, a new block under a slow clock looks like an old one that came late.
A header that a client has chosen cannot be given a finer date, since that would change its hash.
The moment at which a rung was shown is kept by the node's own clock, and is moved only for one jump forward that the node has seen.

## Tried

[Asking the builders](late-old-blocks-count-at-an-unproven-clock.md) and [dating to the millisecond](ladder-skips-a-block-of-its-own-second.md) cured most of it, and [a clock that is put forward](clock-put-forward-ages-a-ladder.md) is now allowed for.

Keeping that moment by the *common time* was built, and undone. That was the node's clock, corrected by as much as all who had told it the time agreed on, so that setting the clock did not move it.
Both ways were run on 216 histories, with two old blocks and a new one behind a cut, and clocks that were right or an hour off.

| Histories that came out right | Of | The last jump | The common time |
|---|--:|--:|--:|
| Every builder's clock is right | 54 | 21 | 54 |
| One builder's is wrong | 162 | 60 | 102 |

But twelve of the 162 had been right before and were no longer. And a black-box check of that fix found that the common time moves when the peers change, which they did in none of the 216.
These are real processes. The node is cut off from the builder with one relay, takes a ladder, and the cut heals. No clock is ever set, and the builder's is right.

| Error of the node's clock, and the relay's | Blocks before the ladder, and after | Right rung | The last jump | The common time |
|---|---|--:|--:|--:|
| 0, and 60 s either way | 3, 1 | 1 | 1 | 4 |
| 0, and 4 s fast | 0, 2 | 2 | 2 | 0 |
| Both 60 s fast, and the relay dies | 3, 1 | 1 | 1 | 4 |

So somebody else's clock could cost a node fees although its own and the builder's were right. That is worse than a cost that only its own operator can cause.
`a_relays_wrong_clock_changes_no_climb_although_it_is_the_only_peer_for_a_while` holds the first two rows.

Asking through relays was built too. A question followed the routes to a builder and on to its fellows, and each sent a signed answer back. With one relay between, that dated all 8 histories rightly, where none had been.
But it needs a new revision of the wire, and a table of open questions at every relay. And any stranger can make every builder sign: 10,000 questions cost four builders and a relay 1.5 s or more in a debug build, against 13 ms for those that a neighbour answers.
A limit on that would be one more thing for a stranger to use up. That is a new way to load builders, for a rung that only a builder's wrong clock can cost a node without a courier, so it was left out.

## What seemed to be left, and why

- **A builder that nobody can ask for the node.** Take a block that was made just after the rung under a clock that is an hour slow, and one that was made an hour before it and held up by a cut. The node hears the same bytes at the same moment, and owes a rung for only the first.
  With an older program at the builder or on the way, no cure is possible. With new ones there is the one that was tried.
- **Blocks alone** can show that a builder's clock is fast, and never that it is slow. Nobody could correct such an estimate, and [one that outlived its truth](late-old-blocks-count-at-an-unproven-clock.md) stopped every climb for an hour. That is worse than paying a rung too many.
- **A header that a client chose** says only its second. One client picks its transactions just before the rung is shown and another just after, and both submit the same bytes a second later. No node, not even the builder, sees a difference, and only the second block passed the rung over. No cure is possible.
- **Peers that all lie** are all that a node hears while it has no link to the builder. It cannot tell them from honest peers and a wrong clock of its own, so no cure is possible.
- **A clock that is set back, or twice, or while the node is down.** The common time was the attempt at this. To go by a majority in place of all would let one builder that is alone in reach move the dates of the others' blocks. With nobody to ask, a clock that is set while the node is down looks just like a longer absence.

## Fix

The rule has changed, so that it needs no date. A block costs a rung if its own builder named a lower height after the rung was shown. See [heartbeats](../heartbeats.md#ladders).
