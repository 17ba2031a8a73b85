# open-record-waits-after-a-start

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `after_a_start_an_open_record_does_not_wait_behind_settled_ones_that_pay_more`

## How it showed

With 600,000 settled records, an open one was offered 4.3 s after the node's first answer.

## Cause

A start looks at every record, the best paying first, and does not know which are settled until it has looked.

## Fix

After each block, a node with 10,000 settled records or more notes on the disk which are open (`saved/census.rs`). A start looks at those, and at any newer ones, first. The note sets only the order, so it can be stale or missing.

Taking the newest first would leave an old rescue last. A note for each settled record would double the writes.

## Cost

A walk through the catalog in slices, and one background write of a byte or two for each open record, after each block. Records that settled since the last note still count as open. A node with over 250,000 open records keeps its last note. The store has a new key.
