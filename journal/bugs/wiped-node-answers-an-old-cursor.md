# wiped-node-answers-an-old-cursor

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** reading the listing of spends, and a test of one node
- **Cases:** none
- **Tests:** `a_node_that_has_lost_every_watch_is_not_sure_of_an_old_cursor`

## How it showed

A lone node came back with an empty disk. It answered its wallet's last cursor of `listspends` with an empty list, which says that nothing was spent.

## Cause

A cursor of another table only made the listing start over. That is right after a restore, but this table had no rows.

## Fix

A cursor names its table, and so proves that something was watched. A node that has never had a row answers it with -28, until a restore or a new watch. After that it cannot tell whether every watch is back.

## Cost

None.
