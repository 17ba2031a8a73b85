# starved-relay-makes-payments-late

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `nodes_that_cannot_keep_up_with_the_traffic_deliver_payments_in_time`

## Known issue

A node with too little CPU for the traffic falls behind and does not catch up, and its wallets' packages can take far over ten seconds, miss a deadline or be answered with -28. At peak that took about a twentieth of a core, and made 192 packages late in a run of 12,000 nodes under attack. Give each node a core of its own, and have the wallet turn to another node when one is slow to answer.

## Cause

Calls, blocks and gossip share one main loop. A node that lags on gossip lacks much of the next block, fetches those transactions both ways, and lags further ([full-size.md](../full-size.md#what-a-starved-relay-does)). The test starves every node of a small simulated network.
