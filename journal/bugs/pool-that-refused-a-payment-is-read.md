# pool-that-refused-a-payment-is-read

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fix for near-node-that-refused-answers-first
- **Cases:** none
- **Tests:** `every_read_shows_an_acknowledged_payment_as_its_status_does`

## Conditions

A gateway's listing of the pool, such as `getrawmempool`, can leave out a payment that it has acknowledged, and `gettxspendingprevout` or `gettxout` can miss that the payment spends a coin. It takes a node whose pool refused that payment, as when it held a rival, and either that all the nodes which pooled it are down, or that each of them has refused another. The payment itself is denied only by a node that has yet to be given its copy, or by one of an earlier version, which reports no refusals and so can be read at any time. The payment is still saved. Ask `getpackagestatus` before you take one to be gone.

## Cause

A node that refuses a payment still saves a copy, which waits outside its pool. A read comes from one node, and the gateway [picks the one that has refused the fewest](near-node-that-refused-answers-first.md).
It answers even if that number is not zero. It can ask a node about a record by txid, but not by coin.

## Tried

A read that names the payment [is now -28 in place of a denial](refused-payment-is-denied.md). That check is a second call, so a denial also stands if the pool takes the payment in between.

For the rest, `getrawmempool` and `gettxspendingprevout` answered -28 whenever the node that was read had refused anything. One rival displaced one payment. Then one of two nodes was refilled, and the other stopped.
That closed 100 of 100 listings, and 100 of 100 searches for the spender of an unrelated coin, against none before. It lasts for as long as the record waits, and a watchtower finds rivals by that search. It was not kept.

A new call that finds refused records by coin was not built. It would close fewer searches, but one names many coins, so a single rival would still close all of a watchtower's. A merged listing would hold rivals of each other.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
Statuses and reads of the pool come from one pool, after a read index, and so agree: `every_read_shows_an_acknowledged_payment_as_its_status_does`.
