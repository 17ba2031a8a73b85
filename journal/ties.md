# Ties between branches

## The problem

Fault runs broke promise 3 whenever a partition healed with both sides at the same height
([reliability](../docs/testing.md), note (d)). A package that has confirmed on one branch is in no
pool there, and nobody fetched a block that would not move their tip. So it reached the other
branch's builders with the next block: up to a minute later, and too late to be in that block.

The simulator had not seen this, because its faults timed nothing. It now times every acknowledged
package from the moment that the last fault ends, for as long as nothing at any node is in its way.
`ferro sim splits` makes ties on purpose: two or three branches, up to three blocks deep, with and
without a partition.

## The options

Only the last was built.

| Way | Why not |
|---|---|
| Break ties by hash | The specification says that the first seen wins. |
| The saving node keeps offering what confirmed on a contested branch | The courier could carry that, but gossip cannot: each relay on the same branch would find it confirmed, and stop. It also needs the wallet's node to be up, and to neighbour the other branch. |
| Every node offers its contested blocks' transactions by gossip | Offers carry feerates and come in packages. A block has neither, and working them out means looking up coins that it has spent. |
| Return the rival's transactions as a reorganization would | That is one long step of the main loop, trusts signatures that nobody here has checked, and is exempt from the floor. |
| **Fetch the rival branch, and submit what ours lacks** | Chosen. |

The download is not extra work. If the rival wins we need its blocks, and if it loses we need its
transactions. And the argument is local: over any link, what one end holds reaches the other from its
pool or from its branch. So three branches need nothing more, and rival headers need not be passed on.

## What it took

- **Packages.** A block does not say who pays for whom. Each transaction is submitted in the block's
  order, which is best first. One that lacks only fee is set aside, and its descendants bring it along.
  So does a child that comes by gossip, for a parent with no fee that confirmed alone.
- **No stall.** Jobs read 8,192 transactions at a time, and the main loop judges 128 in a turn. A rival
  is never validated, followed or waited for. The pool checks each transaction as it would a peer's.
- **No echo.** The other side now pools what we have confirmed, and offers it to us. Fetching that would
  use up each honest link's allowance for waste. A sorted list of our side of the fork, at 16 bytes a
  transaction, settles those offers.
- **Orphans.** Children of the rival's transactions arrive before their parents, and more of them than
  can be parked. The neighbours on the rival branch are swept again once the parents are in.

## Results

Simulated, with 12 nodes and a tie that lasts 20 s. "Before" is the same code with no rival fetched.

    ferro sim splits --nodes 12 --builders 3 --outbound 3 --tx-per-s 40 --seeds 6 FLAGS

| Flags | Late before, of about 7,130 | Slowest, s | Late after | Slowest, s |
|---|--:|--:|--:|--:|
| `--courier off` | 3,296 | 22.0 | 0 | 1.8 |
| `--block-vbytes 20000` | 1,368 | 22.0 | 0 | 1.3 |

One of the 3,296 was in seed 5, which has no partition, only builders that make a block at once.

## At peak

Those blocks are small. At 3,000 tx/s, a partition of a minute leaves up to 130,000 transactions to
cross in one direction, on simulated links of 100 Mbit/s with the world's delays.

    ferro sim splits --nodes 12 --builders 3 --outbound 3 --seconds 80 --tx-per-s 3000 --seed S

Each row adds to the one above. About 225,000 packages are timed, the cheapest too. Seed 6 is one
block deep and seed 4 is two. The last three rows ran with the simulator's audits off, for speed.

| | Late, seeds 6 and 4 | p99, s | Slowest, s |
|---|--:|--:|--:|
| A rival block is submitted once it is whole (2b00141) | 3,687 and 18,648 | 10.1, 12.1 | 17.2, 14.7 |
| Its pages are submitted as they are checked (d094c61) | 5,454 and 5,319 | 10.4, 10.4 | 15.2, 13.9 |
| Its download is shared among outbound peers (92c58a8) | 1,820 and 2,731 | 9.6, 10.1 | 15.2, 13.7 |
| Orphans are asked for again as each parent comes (682b1c0, removed) | 1,703 and 3,419 | 9.9, 10.1 | 15.2, 13.4 |

The second row does little for the count, but it changes who waits. A builder began to gain the other
side's transactions, best first, in the second second. Before, it gained none until the sixth.

We guessed that the tail was orphans, and built the last row, which gained nothing. Then we looked.
In seed 4 the last 3,500 were in the other side's pools, and about half had no parent at all. We take
them to be waiting for the new links' sweeps, which go best first through pools that have just grown
tenfold.

**So the ten seconds were still missed after a minute's partition at peak.** With the usual eight outbound
links, 675 and 646 packages were late, the p99 was 8.9 s and the slowest took 12.1 s. After a partition
of 22 s (`--seconds 30 --seed 6`) the slowest took 3.3 s. With no partition (`--seed 5`, three links,
2b00141) it took 0.8 s. [Healing](healing.md) shows that it was the sweeps, and what was done about it.

## A mistake in the timing

The first version started its clock when the last freeze was due to end, but freezes of one host add
up. Of 1,500 seeds of `ferro sim faults --nodes 16`, 3085 and 3302 then showed late packages, waiting
for a builder that was frozen for 12 and 13 s more. The clock now starts by that host's own time.
A run still ends 45 s after its faults, so freezes that add up to 35 s past them leave too little to time.
