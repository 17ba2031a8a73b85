# refused-payment-is-denied

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fix for near-node-that-refused-answers-first
- **Cases:** none
- **Tests:** `every_read_shows_an_acknowledged_payment_as_its_status_does`

## How it showed

A gateway acknowledged a payment that one node pooled. The other held a rival, and only saved a copy. When the first went down, `gettxout` found no such output. So it did with both up, if each had refused another payment.

## Cause

A read comes from one node. The gateway knew how many records each pool had refused, but not which.

## Fix

When a node that has refused any record denies a transaction, with null or -5, the gateway asks it for that transaction's status. If the record waits there, and the transaction is in neither its pool nor its chain,
the denial stands only if every node is up and none of the others pools it. Otherwise the answer is -28. It is never another node's answer, since that one may not have heard of a rival.
A node without peers does not count against one that has some.

At first the question to another node made that the next to be read, so two refused payments could both stay at -28. A read that names its node no longer moves the others.

## Cost

A black-box check saw batches of such denials run at 15,000 a second, against 56,000 before, on a busy machine. `gettxout`, `getrawtransaction` and `getmempoolentry` and its like can be -28 for a waiting transaction, while a node is down or the pools differ on it. That includes one that was only displaced,
if the node has refused some other record. Reads of other transactions stay open, and so does the search for a coin's spender.

Each denial by such a node takes one more call, and a few more if the record waits. In a development build, 1,000 of them took 1.0 s, against 0.4 to 0.6 s from a node that had refused nothing.

This is one part of [pool-that-refused-a-payment-is-read](pool-that-refused-a-payment-is-read.md). The rest is open.
