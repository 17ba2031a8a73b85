# cut-brings-an-armed-deadline-forward

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_cut_does_not_bring_an_armed_ladders_deadline_forward`, `relay_that_gets_no_block_meets_an_armed_deadline`
- **Tests:** `a_group_that_gets_no_block_meets_the_earliest_deadline_that_is_possible`, `a_count_that_starts_with_the_firing_starts_at_the_builders_height`

## How it showed

A justice with `blocks` of 6 fired on a pooled cheat. Its relay was cut off for eight blocks, and the last had the cheat, so the deadline was 14. On its return, at height 8, the relay paid 1,000,000 sat where 5,000 were due. 5c6418f6 did not.

A second form showed in a test written for the fix. A count that starts with the firing began at the node's own tip. So a ladder that fired three blocks behind was early for good, even after the blocks had come.

## Cause

The deadline and the height that it was compared with came from two views of the chain. An unconfirmed parent was dated by the node's tip. The height was [the builders'](deadline-ignores-the-builders-height.md), which a heartbeat brings before the blocks.

## Fix

`crates/saved/src/reconciler/deadlines.rs` works the deadline out for both heights. If only the earlier deadline calls for the top rung, the answer is in blocks that the node lacks, and the ladder goes by the later one. Each block that comes settles it or moves the earlier deadline on. If none has for 10 s, the ladder assumes the worst and goes to the top.

A count that starts with the firing now starts at the builders' height. If every parent proves to have confirmed before that, it starts with the last of them, as it would have at a node with all blocks. No stored field is new.

| Option | Why not |
|---|---|
| Always compare with the node's own tip, or always date the parent by the builders' height | A node that is kept from blocks never meets the deadline, and the wallet loses the channel. |
| One timer for the node, from when it fell behind | It runs out during a cut that begins one block behind, and the top rung is paid on the return. |
| Begin the wait again at each heartbeat with a new height | It never ends where blocks come faster than the wait. |
| Begin it again at each block that is read | A node that makes its chain again would wait for hours, although it knows the deadline. |

## Cost

A node that hears the builders and gets no block shows such a top rung 10 s later, out of two blocks. It may then still pay early, since it cannot know.

While it waits, a ladder is reconciled ten times a second.
