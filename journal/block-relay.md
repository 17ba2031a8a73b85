# How a block travels

## The problem

An ample block has about 166,000 transactions and 50 MB, and a node already holds nearly all of
them. Bitcoin's compact blocks (BIP 152) send one list of short ids and check the merkle root at the
end. At this size that has three faults, which we saw on paper before writing any code:

- One wrong transaction, from a collision or a liar, spoils the root. Nothing says which one, so the
  fallback is all 50 MB: as many bytes as the whole minute's gossip.
- If two peers contributed, neither can be blamed. So a peer that falls silent cannot be replaced
  without starting again.
- The list is 1 MB and salted for each link, so it cannot be shared, cut up or resumed.

## What we chose

A block is announced by its signed header, and everything else is pulled in pieces of about 48 KiB.
The first piece is an **outline**: the coinbase and one hash for each page of 256 transactions. Those
hashes are inner nodes of Bitcoin's own witness tree, so the header proves them and the builder signs
nothing more. Each page is checked when it is full. A collision then costs one page (77 kB), a liar
is known by the first page that he fills, and any peer can take over at any point. The outline adds
21 kB to the 995 kB of short ids: 6.1 bytes a transaction, or 2% of the block
(`cargo bench -p ferro-bench --bench blocks`, which prints the bytes received).

It also removes a class of bugs. A body that does not match never becomes a `Block`, so a mutated
copy cannot get a good hash marked invalid. The first draft of the outline had a hole: the count of
transactions was not proved, so a peer could give a true outline with a false count, and the honest
peer who served the last page would have been blamed. The branch to the last leaf closes it. A test
flips every bit of an outline.

| Choice | Why |
|---|---|
| Short ids keyed by the block's hash, not by the link | One list serves every peer. Someone can grind a collision once the block is out, but must get it into a pool within the second, and wins one page. |
| One source for a block at a time | Spreading requests over all announcers would let every withholder among them delay every block. The source changes after 2 s of silence, and after 4 s anyway if there is another. Only a body that is mostly new is shared, among outbound peers (see below). |
| A late answer still counts | If a timeout threw it away, a link slower than the timeout would never finish a block. |
| Announce when the pages check, before validation | Validation and the pool's update would otherwise be paid at every hop. A client's `generateblock` or `submitblock` is validated first. |
| Tell peers one after another, 40 ms apart for an ample block | Forty lists leaving one 100 Mbit/s link together all arrive after 3 s. This is arithmetic: we have not measured it against telling all at once. |
| Forward pages before the block is whole | **Not built.** It would save most of a hop's time, but a node would be promising what it may never get, and one withholder would cause timeouts down the whole path. |

## On real processes

    ferro net up --dir D --nodes 8 --builders 2 --outbound 2 --latency world [--block-interval 30]
    ferro load --dir D --seconds 190 --no-history --seed 2      # 200 s and seed 3 with 30 s blocks

One run each, on a machine shared with other builds. Times are from the nodes' "new tip" lines.

| Blocks | Load average, of 32 cores | From the first node's tip to the last's |
|---|--:|--:|
| 4 of about 165,000 transactions | about 60 | 1.5 to 3.1 s |
| 6 of 95,000 to 115,000 | 11 to 30 | 1.0 to 1.5 s |
| An earlier run, 3 of 165,000 | over 100 | 2.4 to 8.8 s, and rescues were late |

In the first row a relay fetched 45 to 62 of the 656,637 transactions, and no request timed out.

We then emptied a relay's disk and restarted it. Its 200 MB took 34 s, with 5 s of CPU: one window of
0.9 MB for each round trip. With its two outbound peers sharing each body, a chain of the same size
took 19 s, though on a quieter machine. In virtual time, four peers take a block from 10 round trips
to 4. The node's memory peaked at 223 MiB.

## When a node may answer

The rule is that a node answers -28 until it has what its peers have shown, and that a bluff does not
hold it back. Only a header with a builder's signature starts a wait, and a peer that then says
nothing for 6 s has shown nothing. Inbound peers together get 10 s without progress, because anyone
can open link after link.

The first version had two wrong answers, found by reading it again with a kill and a pause in mind.
If the only peer died half way through catching up, the wait ended and the node answered from the
middle of the chain. And a node that was itself paused for 6 s took that for its peers' silence. Now
a node that has been fetching waits up to 60 s for a new source, unless some peer's tip is its own,
and a timer that fires over a second late starts every wait again. Each has a test.

A later reading found a third. A download ends with the last link that offers it, so a withholder who
came back and served the outline again was making "progress" for ever. The node now remembers how
many pages each abandoned download had checked, and on a later try only a page more counts. The price
is that an honest second try gets no more time until it has passed the first. A builder who keeps
signing new headers and withholds their bodies still starts a new wait with each.

## Whose turn it is

Slots come from the wall clock, but no validity rule reads a clock: a block that a builder signed is
good however far ahead it is dated. Bitcoin's two-hour limit would turn a skewed clock into a split.
For the same reason a builder judges whether a slot is filled by when a block *arrived*. By
timestamps, one builder an hour fast would stop the chain for an hour. The next builder steps in
after a sixth of the interval (1 to 10 s).

On real processes with 2 s blocks and three builders, 12 s brought 6 blocks with all alive, 6 with one
killed and 4 with two killed (`ferro net up --nodes 6 --builders 3 --block-interval 2`, then `kill`
and `getblockcount`).
