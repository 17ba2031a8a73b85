# split-brings-an-armed-deadline-forward

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** seeds 940010 and 950008 of [the random histories](../runs/histories.md)
- **Cases:** `a_split_does_not_bring_an_armed_ladders_deadline_forward`
- **Tests:** `a_confirmation_that_the_builders_may_have_undone_is_doubted_for_ten_seconds`, `that_doubt_costs_no_deadline_where_blocks_are_fast`, `builders_that_pass_the_last_blocks_in_one_switch_do_not_end_that_doubt`

## How it showed

A relay was with one builder of three, which confirmed a cheat. The other two made six blocks without it. The relay heard their heartbeats before it had their blocks, and its justice paid 1,000,000 sat, where 4,000 were due.

## Cause

[The fix for a cut](cut-brings-an-armed-deadline-forward.md) waits for blocks only while the parent is unconfirmed at this node. A parent that the node has in a block dates the deadline at once, although the builders' height may be of a branch without that block.

## Fix

While most builders are above the node's tip, `update_deadline` treats every confirmation as unsure, since the node cannot tell which branch they are on. If the top rung is due only by such a confirmation, it waits for the blocks, for at most the same 10 s. It also stops waiting when the builders come to the last block before the deadline.

| Option | Against |
|---|---|
| Trust a confirmation that most builders were once heard to have | Two builders of three can be on the losing side too, and the node would have to remember that block. |
| Never wait once only one block is left | The case is exactly that: the first heartbeat after the split names that height. |
| Wait 10 s, whatever the builders do | Where blocks come every few seconds, a node that gets none would miss a deadline that it met before. |

## Cost

A node that hears the builders and gets no block shows the top rung up to 10 s, or one block, later than it did. It can miss a deadline by this only if it first hears of the last block but one, gets no block, and the last one is made within those 10 s. The same holds for [an unconfirmed parent](cut-brings-an-armed-deadline-forward.md).

It still pays early if the winning branch takes more than 10 s to reach it, or if it hears them come to that last block before it has the branch. Seed 732007 did that with no new block: the builders named heights 4 and 5 as they switched, 0.1 s before the relay had their branch, and a justice went from its first rung to its fortieth. So heights that are heard within one second now count as one.
