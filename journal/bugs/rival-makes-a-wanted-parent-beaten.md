# rival-makes-a-wanted-parent-beaten

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `seeds_that_once_failed_pass`

## How it showed

In seed 500447 of the tower's model, two records have one parent. A bump of its other child supersedes the later record. The wallet then double-spends the parent with a rival that adds a coin, and so supersedes nothing. A separate child now withholds that parent as beaten, although the earlier record still wants it. The child could not have paid for the parent once the rival had gone.

## Cause

An ancestor counted as beaten if the last record to have it was superseded. Usually a remainder follows that record, but none is saved if an earlier record has the same.

## Fix

An ancestor that any wanted record has is not beaten. [Another form was fixed later](rival-makes-an-abandoned-parent-beaten.md).

## Cost

None.
