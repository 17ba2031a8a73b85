# Ties between branches

## The problem

Fault runs broke promise 3 whenever a partition healed with both sides at the same height
([reliability](../docs/reliability.md), note (d)). A package that has confirmed on one branch is in no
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
  can be parked. The rival's neighbours are swept again once the parents are in.

## Results

Simulated, with 12 nodes and a tie that lasts 20 s. "Before" is the same code with no rival fetched.

    ferro sim splits --nodes 12 --builders 3 --outbound 3 --tx-per-s 40 --seeds 6 FLAGS

| Flags | Late before, of about 7,130 | Slowest, s | Late after | Slowest, s |
|---|--:|--:|--:|--:|
| `--courier off` | 3,296 | 22.0 | 0 | 1.8 |
| `--block-vbytes 20000` | 1,368 | 22.0 | 0 | 1.3 |

One of the 3,296 was in seed 5, which has no partition, only builders that make a block at once.
