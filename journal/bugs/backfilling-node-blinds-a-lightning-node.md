# backfilling-node-blinds-a-lightning-node

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of connectors
- **Cases:** `a_node_that_lacks_old_transactions_does_not_pass_for_fit`
- **Tests:** none

## Known issue

A cheat goes unpunished, and every monitor says that all is well.

## How it showed

- **Steps:** Open a channel with an unmodified ldk-node 0.7.1. Make 130 blocks. Empty the node's `chain/`, and start it. Confirm a revoked commitment.
- **Expected:** The justice within 30 s. It took 18 s with `chain/` left alone. Or else a 503, a warning, or a failing monitor call, so that the operator turns to another server.
- **Got:** No justice in 65 s. The index is in step, and the history shows the cheat. But `transaction.get` of the funding is -28. LDK takes that for a reorganization, and starts its sync again without a pause: 54 s of CPU and 9 MB of log. `/health` is 200 with no warning, `ferro status` says `ok` and exits 0, and the monitor call succeeds. The justice came 0.2 s after the node was given a peer with the old blocks. In the case the node's only peer prunes, so this never ends. Otherwise, by reading, it lasts until the node has fetched the funding blocks of all the wallet's channels.

## Cause

`warnings` does not look at `is_backfilling` (`crates/daemon/src/rpc/health.rs:126`). The server's freshness rests on `getpoolchanges` alone (`crates/electrum/src/follower/mod.rs`, `round`), although it needs the node for every transaction. Lines are those of 5c6418f6.
