# catching-up-leaves-no-remainder

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of saved records
- **Cases:** `conflict_read_while_catching_up_leaves_no_remainder`, `conflict_read_after_long_downtime_loses_the_remainder`
- **Tests:** none

## Known issue

Valid members are lost if a conflict confirms while the node is down.

## How it showed

- **Steps:** A relay saves a parent, a child with a fee coin, and a sibling. Stop the relay. A block spends the child's fee coin. The builder restarts, so its pool is empty. Start the relay.
- **Expected:** It offers the parent and the sibling. It does so if it was up for that block.
- **Got:** It has one `conflicted` record and no remainder. It offers nothing. A later status call or restart would mend that, but only until the record is buried. After 150 blocks of downtime the record is buried at once. The store is then empty, the status is -5, and both transactions are still valid.

## Cause

`schedule.rs:222` judges a woken record while the node is not ready. `settle` takes it off the work queue (`reconciler/mod.rs:428`). `save_survivors` does nothing while the node is not ready (`survivors.rs:25`). Nothing makes the record due again. `bury` (`schedule.rs:238`) ends it without judging it. Lines are those of 5c6418f6.
