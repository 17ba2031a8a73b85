# catching-up-leaves-no-remainder

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of saved records
- **Cases:** `conflict_read_while_catching_up_leaves_no_remainder`, `conflict_read_after_long_downtime_loses_the_remainder`
- **Tests:** `a_conflict_that_is_read_while_catching_up_leaves_a_remainder`, `a_group_logs_the_remainder_before_it_buries_the_record`

## How it showed

- **Steps:** A relay saves a parent, a child with a fee coin, and a sibling. Stop the relay. A block spends the child's fee coin. The builder restarts, so its pool is empty. Start the relay.
- **Expected:** It offers the parent and the sibling. It does so if it was up for that block.
- **Got:** It has one `conflicted` record and no remainder. It offers nothing. A later status call or restart would mend that, but only until the record is buried. After 150 blocks of downtime the record is buried at once. The store is then empty, the status is -5, and both transactions are still valid.

## Cause

A node that is not ready notes a conflict, which takes the record off the work queue, but it saves no remainder. Nothing put the record back, and burial ended it without judging it.

## Fix

No conflicted record ends before its survivors are saved. A record that is judged while the node is not ready stays due. Burial no longer ends a conflicted record itself: it has the record reconciled, which saves the survivors and then ends it. In a group it also waits until they are in the log.

## Cost

One more reconciliation for each conflicted record. This was not measured.
