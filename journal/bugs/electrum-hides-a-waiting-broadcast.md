# electrum-hides-a-waiting-broadcast

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** the independent test of connectors
- **Cases:** `an_acknowledged_broadcast_that_waits_is_in_its_senders_history`
- **Tests:** none

## Known issue

ldk-node then double-spends its own channel's funding.

## How it showed

- **Steps:** With the relay's pool full, an unmodified ldk-node opens a channel, syncs, and makes a payment on chain.
- **Expected:** Both confirm, as with room in the pool.
- **Got:** The funding is acknowledged. It is in no history, so the sync gives the wallet its coin back: a balance of 5,000,000 sat, against 3,999,844. The payment spends that coin again, and supersedes the funding. The builder no longer has the funding, and its status is -5.

## Cause

`getpoolchanges` lists only the pool (`crates/daemon/src/rpc/methods/indexing.rs:90`). Lines are those of 5c6418f6.
