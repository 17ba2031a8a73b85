# near-node-that-refused-answers-first

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the gateway's clients
- **Cases:** none
- **Tests:** `a_record_that_a_full_pool_has_evicted_counts_as_refused`, `every_read_shows_an_acknowledged_payment_as_its_status_does`

## How it showed

Two nodes that were 60 ms away pooled a payment, and the gateway acknowledged it. The third was near, held a rival, and refused it. `gettxout` then found no such output, 20 times of 20.

In the same way `getblock` failed if the first node to answer had pruned that block, although the others had it.

## Cause

A node whose pool has refused a change is [read last](gateway-misses-its-own-writes.md). But each node had only 25 ms before the next was asked, and the first answer won.

## Fix

An answer about the pool is held back while a fit node whose pool lacks fewer changes has yet to give its own. It is used if that one fails or goes down.
Error -1 is treated like "not found", so further nodes are asked.

At first that went by when each node had last failed to pool a change. A black-box check of the fix found that a new gateway knew of none, and that a rolling restart made the refuser the best.
Then it went by each node's waiting records, and another black-box check found that a node with no peers looked best, since no rival reached it.
Now `getblockchaininfo` counts as `refused` only the records that the pool has never held. The gateway adds one for a change that no repair has brought yet, and ranks a node with no peers last.

A later black-box check had a node with a smaller pool evict a payment, and be read all the same. A record that a pool has no room for now counts as refused too.

## Cost

While one node has fewer refused records than the others, reads of the pool wait for it. If it is paused, they wait until it counts as down, which takes a second. Reads of the chain and submissions do not.
A byte for each record.

Two remainders are open. [A pool that has refused a payment is still read](pool-that-refused-a-payment-is-read.md) if there is no better one, and [a node on an island](node-on-an-island-hides-a-rival.md) can look best.
