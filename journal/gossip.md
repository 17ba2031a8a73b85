# Gossip: what is offered, how it is named, and what is remembered

## The problem

Every node takes every transaction, over about 16 links. Whatever is said about a transaction on a
link is therefore paid about ten times at each node, and the transaction itself is only about 290
bytes. To stay under 1.35 bytes received for each byte accepted, all of that talk, the request and
the block's short id together may take about 100 bytes. The same messages must carry a zero-fee
parent with its child, and must not let a stranger who knows the parent's txid get in its way.

These choices were made on paper, from that budget and from the published attacks. Batching and
pushing were settled by measurement, in [relay-design.md](relay-design.md).

## Names: a global prefix with a per-link tag

| Id | Bytes | Why not |
|---|---|---|
| The wtxid | 32 | 320 bytes of offers for each transaction. |
| Eight bytes of it, unsalted | 8 | One collision, ground once, works on every link. |
| A hash salted for each link | 4 to 6 | Needs a table for each link, and two peers' offers of one transaction cannot be matched until it has been fetched from both. |
| **Four bytes of txid, two of salted wtxid** | 6 | Chosen. |

The prefix is the same everywhere, so there is one table and one request in flight. The tag is
checked against each candidate under that link's salt, which costs one multiplication. A ground
prefix, or a second witness for the same txid, then only puts the real offer in reserve for one
round trip. Taking the prefix from the txid, not the wtxid, also lets an orphan see that its missing
parent is already in flight. With one byte each for feerate and size, an offer is eight bytes.

## Packages: offer the child, and let the sender attach the rest

Only a transaction with no child in its own chunk is offered. The sender remembers, for a few
seconds, which peers have been told of each transaction, and attaches the ancestors that a peer has
not. Sending the whole chunk every time is simpler, but a bump loop on a child would then resend a
parent of up to 10 kB for a fee that covers the child alone.

Some packages cannot be put together by the sender, because what is enough depends on the receiver's
conflicts: two children that only outbid a pin together, for example. One request, `Complete`,
covers all such cases. It lists the wtxids that the receiver has, and gets the rest of the ancestry
or cluster.

## Refusals: remembered only when nothing else could change them

The first design cached a refusal under the offered child's wtxid. That can be poisoned: deliver the
victim's child with an inflated twin of its parent, and the honest offer is ignored. Keying by the
announced feerate does not help, because rule 5 counts bytes and one extra byte defeats an exact
quote. So a refusal is cached only for a transaction with no unconfirmed relatives. Any other refused
package is parked, and each later announcer is asked `Complete` once. A peer with the same bytes
answers with nothing, and one with a better witness sends only that.

## Withholding: answers come in order

A peer must answer requests in order. It cannot serve ordinary traffic to keep a good record while
it sits on a rescue, and a peer with an overdue answer is asked nothing new. Patience is the peer's
usual answering time plus 200 ms, and never more than 650 ms, so being slow on purpose earns nothing.

A wrong guess: we expected "outbound first, then quickest" to be enough to choose the next peer. A
test with 50 fresh inbound withholders and one honest inbound peer failed, since none had a record
and the withholders had spoken first. Ties now go to the older link, and the number asked at once
grows with each failure (1, 1, 3, 9, 27).

## Replaced versions are not served

A request for a version that has since been replaced gets an empty answer. Keeping replaced bodies
for a moment would let a bump loop travel further, which helps nobody but the bumper: its last
version is offered like any other.

## Repair: sweeps, not sketches

A new link pages through the peer's pool, best chunks first, and every link gets a short page
about every eight seconds. A sketch would be smaller, but pools with different caps differ by
far more than any sketch can decode, and a sketch cannot put the rescue first.
