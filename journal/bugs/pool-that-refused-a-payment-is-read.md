# pool-that-refused-a-payment-is-read

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the author of the fix for near-node-that-refused-answers-first, by reading
- **Cases:** none
- **Tests:** `a_payment_is_not_denied_while_only_a_node_that_refused_it_is_up`, `no_payment_is_left_out_when_each_node_has_refused_another`

## Known issue

A gateway's read of the pool, such as `gettxout` or `getrawmempool`, can leave out a payment that it has acknowledged. It takes a node whose pool refused that payment, as when it held a rival, and either that all the nodes which pooled it are down, or that each of them has refused another. A node of an earlier version reports no refusals, so it can be read even without that. The payment is still saved. Ask `getpackagestatus` before you take one to be gone.

## Cause

A node that refuses a payment still saves a copy, which waits outside its pool. A read comes from one node, and the gateway [picks the one that has refused the fewest](near-node-that-refused-answers-first.md).
It knows how many each has refused, but not which. It answers even if that number is not zero.

## Left to try

Nothing was built. Answering -28 whenever every node has refused something would be simple. But a counterparty could then close all reads of the pool with one rival, for as long as the record waits.

A node could instead say whether a read names a transaction or a coin of a record that it has refused. The gateway would then ask another node, and answer -28 if none is left. That cures the reads of one transaction or coin.
A listing would have to be merged from several pools, which may hold rivals of each other.
