# A gateway with no state

*Since replaced by [one log](one-log.md) and [the router](router.md).*

## The problem

A wallet had one node. While that node was killed or paused, rescues waited for it: p99 was 2.4 to 3.3 s at peak with
outages of seconds. When its machine was destroyed its saved packages were gone, and the higher rungs of a ladder existed
nowhere else.

## Options

| | |
|---|---|
| A replicated log between the nodes | Not built. An election is exactly the pause that we want to remove, and a minority must still be able to send a rescue. |
| Wallets call several nodes themselves | Unmodified clients cannot, and each wallet would get abandonment wrong in its own way. |
| **A process beside the wallet that copies stamped changes** | Chosen. Submissions are idempotent, and each node saves, offers and climbs by itself. |

Copying without stamps loses acknowledged packages and brings abandoned ones back, so the order of changes is in the data:
a node that has had the same changes holds the same records, in whatever order they came. That leaves the gateway three
jobs, and we tried to keep each to one mechanism.

**Writing is counting.** Every answer from a node is one of: on disk, certainly not on disk, or unknown. Enough of the first is an
acknowledgement, only the second is a refusal, and anything else is error -20 with all the answers. A connection that
was refused is the second kind and one that broke is the third, which the client library had not told apart. Nor had the node: its
two errors -28, "catching up" and "stopping", now differ in their data.

**Repair only copies.** Nodes are compared by digests, and the node that imports a record works out for itself what that ends.
We first planned a cursor of changes for each node. That needs an identity for the disk which changes when it is
emptied *or rolled back*, and a node cannot know that it was rolled back. Digests need no memory of the past, and so neither
does the gateway. They cost each node a walk over its index, so the period grows with the number of records.

**A read is bracketed.** To promise that reads never go back, the gateway must know which tip an answer came from. It sends
the read between two calls of `getblockchaininfo`, in one batch: the first is the least work that it can have come from, and the second the
most. No method had to change. The price is that the gateway may count a block as shown that was not, and answer -28 for the
moment that the other nodes need to get it.

## Waiting

A paused node looks like a slow one, so every wait is measured from the *first* answer, and none from a guess at the network.

| Waiting for | How long | Why |
|---|---|---|
| An acknowledgement | Until `copies` have it | The third node is never waited for. |
| A refusal from a silent node | `patience_ms`, 0.2 s | Then -20 carries the others' quotes. The node may yet accept, so a plain refusal could be a lie. |
| A read | An eighth of that, then the next node is asked too | The winner is asked first from then on. |
| A silent node at all | Five times that | Then it is down and skipped, and refusals are plain again. |

If one node accepts and another refuses, the record is copied to the second at once, without waiting for the third.

## Stamping again

A node that holds a later stamp says so, and the call is stamped again above it. That is safe **only while the client waits**.
Our first sketch also did it in the background for a node that answered late. But by then the later stamp may be the
same client's abandonment, and the gateway would undo it. So a late objection is dropped, and repair settles it by stamp.

That leaves one way to lose a package, and it needs two gateways whose clocks disagree. The one that is ahead must have made a
change that ends the package, which none of the nodes that acknowledge holds, because it had an error -20 or because their disks
were lost. When the node that holds it returns, it counts as later although it came first. No stateless gateway can see that
coming, so it warns when its clock differs from a node's by a second.
