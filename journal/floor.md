# The floor

After evicting, a pool must refuse what it just threw out, or the same bytes could be relayed in and
evicted for ever. So the floor rises to the best evicted feerate plus the incremental rate. The questions
were how it is held, how it falls, and what happens at its edge. None seemed to need a measurement.
The second did: [halving was wrong](#halving-was-wrong), and the floor now falls to each block's price.

**It is a fraction.** Bitcoin Core keeps sat per 1,000 vbytes. Rounding to that would make a quote wrong by
a few sat for a large package, and quotes are promised to the sat. Ours is a fee and a size. Halving halves
the fee when that is even and doubles the size when it is not. Only a floor set by a chunk that paid over 21 coins
can run out of bits, and it then rounds up by less than a billionth of a sat per vbyte.

**It falls by blocks, not by the clock.** The pool reads no clock, and it is blocks that make room. Core's
half-life of twelve hours is 720 of our blocks: an attacker who flushed the pool once, and cancelled his
flood with one small conflict, would keep a rescue out until long past its deadline. Halving with each
block brings 1,000 sat/vB back to the minimum in ten. The price is that a pool which stays full relearns
its floor after every block.

**That gap is closed by looking ahead.** Just after a block the floor may be far under the worst pooled
chunk. A package between the two would be admitted, relayed and evicted in one step. So admission walks the
index from the back, together with the staged chunks, to see whether enough *strictly* worse chunks exist
to make room. If not, it is refused, and neither the pool nor the floor changes.

**On a tie the pooled chunk stays.** Otherwise equal feerates would push each other out at no cost, and the
verdict would depend on the order among equals, so that a quote could not be exact.

**It applies to chunks.** A parent with no fee is admitted in its child's chunk. If the child then goes, the
parent stays pooled, where a new child can pay for it, but it is first to be evicted, and never in a
template.

## Halving was wrong

The paragraphs above describe e160449. Under lasting overload a halved floor lets in what the last block has just shown
will not confirm. Every saved package that was evicted comes back by promise 6, crosses the network, and is evicted
again. And a flood at eight times a rescue's feerate kept it out for three blocks, though the first had cancelled the flood.

A fluid model compared five rules over twelve hours. Holding restoration back stopped the traffic, but waiting packages
grew without end. Halving only when half empty stopped it too, but left the cost of a flood. Falling to the block's price
did both: a block is proof of what space costs, and an empty one brings the floor down at once. The price is read at 95% of
the size limit, so that a builder's gift to itself in the last 5% moves nothing.

Real processes agree. Six nodes got a third more than blocks hold, for 240 blocks of 100,000 vbytes, one a second, on a
busy machine. These are one relay's figures in the second half, from one run each (raw: `070efa2:results/prices.txt`):

    LOAD_FERRO=old/ferro lab/tools/overload FERRO DIR 240 1 100000

| | Halving (e160449) | The block's price |
|---|---|---|
| Admissions for each transaction that any node acknowledged | 2.09 | 0.98 |
| Bytes received for each byte | 1.59 | 0.96 |
| The floor at the end of each quarter, sat/vB | 6.3, 3.2, 5.1, 5.5 | 6.0, 5.9, 6.0, 5.9 |
| Resident memory, from the middle to the end | 112 to 118 MiB | 77 to 98 MiB; over 480 blocks, 99 to 103 |
| Saved records on disk | 2 to 3 MiB | 2 to 7 MiB, as the log fills and is cleaned |

The first is under 1 because some of what another node took was under this one's floor. A fifth of the traffic enters at
the relay itself, so 0.8 bytes for each byte would be perfect. Memory steps up until about block 180, and then creeps by 5% in
240 blocks while the number of records stays level. We have not found out why, and the goal was 2%. At this size a pool is under
1 MiB, so the run says little about memory at full size: `lab/tools/overload FERRO DIR` is the real hour.

We ran that once, at 317f14b: six real nodes, 60 ample blocks and 3,700 tx/s, with the data in memory and on a busy machine.

| One relay, by quarter | Goal | 1 | 2 | 3 | 4 |
|---|---|--:|--:|--:|--:|
| Admissions for each transaction | 1.05 | 0.99 | 0.99 | 0.99 | 0.99 |
| Bytes for each byte | 1.4 | 0.94 | 1.02 | 1.02 | 0.83 |
| Resident memory, MiB | 2% in the second half | 490 | 527 | 527 | **579** |
| Saved records on disk, MiB | only those that must be kept | 322 | 473 | 401 | 783 |
| Waiting records | | 19,817 | 22,950 | 24,189 | 26,731 |

The traffic and the floor level off. **Memory misses its goal**, with 10% in the second half. Packages' records are kept for 144 blocks, so their
number must grow all hour, but we have not shown that this accounts for the memory, nor for the last jump of the disk.
[We since have](memory-for-records.md): the load had moved more wallets to that relay.

In a small `ferro bench --scarce --nodes 12 --builders 2 --block-interval 20 --rate 1500`, timed alternately twice, bytes for
each byte fell from 1.72 to 1.19. **CPU did not fall**: it went from 86 to 100 µs for each transaction, with everything else
that changed since e160449. We had expected less traffic to mean less CPU. A profile was flat, with 35% on the RPC thread and 39%
in the kernel, so at this size the cost is in calls and wake-ups, and not in admitting things twice. [A later entry](scarce-cpu.md) goes on from here.
