# empty-batch-stops-a-builder

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang, security
- **Found by:** `ferro bench --hostile` at full size
- **Cases:** none
- **Tests:** `a_builder_outlives_a_request_with_no_question`

## How it showed

One or two nodes died in each of [three runs](../carriers.md#beside-070efa2). A fourth, with the nodes' logs kept, showed a panic in the tree of a batch of statements. No release had the fault.

## Cause

A builder signed a batch even if it had no statement, and an empty tree has no root. Any stranger could bring that about, by a request with no question.

## Fix

An empty batch is not signed.
