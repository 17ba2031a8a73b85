# electrum-hides-a-waiting-broadcast

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `an_acknowledged_broadcast_that_waits_is_in_its_senders_history`
- **Tests:** `an_acknowledged_broadcast_that_waits_is_in_its_senders_history`, `a_waiting_broadcast_is_in_view_from_its_eviction_to_its_end`

## How it showed

- **Steps:** With the relay's pool full, an unmodified ldk-node opens a channel, syncs, and makes a payment on chain.
- **Expected:** Both confirm, as with room in the pool.
- **Got:** The funding is acknowledged. It is in no history, so the sync gives the wallet its coin back: a balance of 5,000,000 sat, against 3,999,844. The payment spends that coin again, and supersedes the funding. The builder no longer has the funding, and its status is -5.

## Cause

`getpoolchanges` lists only the pool (`crates/daemon/src/rpc/methods/indexing.rs:90`). Lines are those of 5c6418f6.

## Fix

What `getrawtransaction` finds among the saved records is now shown as if it were pooled by `getpoolchanges`, `gettxout` and `gettxspendingprevout` too. One function, `kept_out`, decides for all four.

The pool's log asks it when a transaction leaves the pool, and whenever a record outside the pool is judged or ends. A whole listing goes through those records in slices. A set of such txids was considered, and would have cost memory for each waiting record.

A transaction that a pooled rival has displaced stays out of view, or a history would spend one coin twice.

## Cost

A node that feeds an index reads a waiting record once more for each of its transactions, each time it is judged. A new index has the node read every waiting record, which was not measured at full size. After a block the index waits up to a second for waiting records to be judged. The stranger's role can list the txids that wait.
