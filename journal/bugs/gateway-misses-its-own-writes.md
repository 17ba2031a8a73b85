# gateway-misses-its-own-writes

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `a_batch_at_a_gateway_reads_its_own_writes`, `a_batch_at_a_gateway_reads_after_its_long_poll`
- **Tests:** `every_read_shows_an_acknowledged_payment_as_its_status_does`

## How it showed

In about 290 of 320 batches of `sendrawtransaction` and `gettxout`, the output that had just been acknowledged did not exist. The call after a
`waitfornewblock` gave the height before the block.

## Cause

Reads kept to one node, which could be the one that the acknowledgement had not waited for. Neighbouring reads of a batch ran side by side.

## Fix

For each node the gateway notes the acknowledged changes that it has yet to answer, or that only a repair can bring it. A read of the pool
or of saved packages waits for a node that owes none from before the read began. Neighbouring reads go to one node as one batch, and a long
poll ends before the next call starts.

A refusal by a node's pool is not a debt: a repair would not put the package in that pool, and in a fee spike every node would owe. Such a
node is only read last. A gateway knows only its own acknowledgements, and not another gateway's.

A model review found three ways round that. A node that answered -40 after the acknowledgement was not charged. A comparison that left out the stamps
around the present paid a debt whose stamp a fast clock had raised to there, so only a repair that leaves out nothing pays now. And a listing could come
from a node whose pool had refused, which now waits until that node has been compared.

## Cost

While every node that is up has missed some change, such reads wait for a repair, and get -28 after ten times `patience_ms`. A listing does so too
while each node's pool has refused some change since its last comparison.
