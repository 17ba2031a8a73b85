# tall-ladder-misses-a-distant-conflict

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the fix for conflict-in-a-wide-family-goes-unseen
- **Cases:** none
- **Tests:** `a_tall_ladder_is_not_said_to_wait_for_a_distant_ancestor_that_has_lost`

## How it showed

A ladder of 64 rungs spent the end of a chain of 600 transactions with ten inputs each. Their block was undone, and the root was double-spent. The ladder read as `waiting` for good. One of eight rungs read as `conflicted`.

## Cause

The chain was asked about the [watched ancestors](conflict-in-a-wide-family-goes-unseen.md) once for each rung, so a tall ladder had room for only 2,500 of their inputs.

## Fix

It is asked once for all rungs, and the inputs count once.

## Cost

A look at a tall ladder can ask as many questions as before. It also walks through the answers once for each rung, in memory.

## Replaced

That mechanism is gone. Such a record is now [`unknown`](../unknown-state.md).
