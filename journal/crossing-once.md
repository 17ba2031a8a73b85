# What crosses after a partition, and in which order

## The problem

After a minute's partition at peak, the last package took 8.6 to 12.4 s to reach the builders, which breaks promise 3. A rescue that had
confirmed on its own side took as long as any payment. [Healing](healing.md) had made the sweeps quicker. This time we printed, four times a
second, each node's bytes, queues and sources. Everything here is **simulated**, on links of 100 Mbit/s with the world's delays
(raw output: `070efa2:results/reorganizations/heals.txt`).

    ferro sim splits --nodes 12 --builders 3 --tx-per-s 3000 --seconds 80 --seed S
    ferro sim uneven-splits ...          # one side is a block short

Every link was full, with each transaction on it twice, and the relays took most of the room. Only the builders are in a hurry.

## What was tried

The slowest package, in seconds. These trials timed one package in 16. Seed 7 has three branches. Each row adds to the one above.

| | Seed 6 | Seed 7 |
|---|--:|--:|
| b0271ac (every package timed) | 8.6 | 12.4 |
| The courier keeps what has confirmed, for builders that have not answered | 8.1 | 12.1 |
| After its first 4,096, what a rival branch adds to the pool is not announced | 6.8 | 11.1 |
| A relay is served slowly while a builder fetches too | 6.8 | 11.4 or more |
| A rival's pool is no longer held back until its blocks are in | 6.3 | 10.9 |
| What is not announced is not listed by pool sync either | 6.1 | 9.9 |
| A node that is fetching a branch does not sync for it | 6.1 | 8.6 |
| Pools are synced across different heights (see below) | 6.1 | 9.9 |
| Strangers make up three sources of a rival block | **5.3** | **8.1** |

- **The courier needs no notion of a tie.** It used to forget a parcel when it confirmed. Now it does so when every builder has answered, or
  after five minutes. So such a parcel is in the first flight of a new link. Without that, the rescues that waited for the heal had a p99 of 3.6,
  7.1 and 6.0 s in seeds 6, 7 and 12. With it they had 1.3, 2.1 and 1.2 s. The price is paid by parcels that are still pooled, which share that flight:
  their p99 went from 1.0 to 1.3 s to 1.8 to 3.3 s. All are sent best first.
- **A rival branch now enters the pool as an undone one does**: unannounced, and followed by one `Undone` message that names it. A neighbour
  that has the branch does nothing. One that lacks it syncs, at once, or after four seconds if its download is still under way. So a node with no link
  to the other side gets the bulk later than it did. Builders have such links, since they all peer with each other.
- **Narrowing a rival's window is gone.** It had been there because a rival's pool was swollen with its neighbours' blocks. It also kept back
  the 9,000 that were really pooled there, for five seconds. Orphans among them are remembered, and asked for when the blocks are in.
- **Serving builders first** did nothing for the slowest until the row after it, but in seed 6 the blocks were across a second sooner.
  Deciding by bytes fetched, and not by the peers' tips, began too late and gave 6.6 s.
- **We blamed strikes** for a builder that fetched at half its link's speed. Forgiving two changed nothing. It had one source, since the other
  side's relays had dialled it first, and one window carries 3.5 MB/s across the world. Strangers are asked last, only for a block that no tip
  waits for, and not again after a download has been spoiled.

## When it is no tie

The commonest partition leaves one side a block ahead. We had never simulated that at peak, and it took 9.1 to 9.9 s. Pools were not
compared until the heights were equal, so the block crossed in one direction, and only then the pool in the other.

The roster that lets us ignore offers of our own blocks in a tie does the same for a peer that is behind. And a peer that is ahead only offers
some orphans. So for its first 20 seconds, a link that we chose is treated as a fork if the longer side has at most four blocks more than they share.

| The slowest, s | Seed 6, side 0 short | Seed 6, side 1 short | Seed 4, side 1 short |
|---|--:|--:|--:|
| Before | 9.9 | 9.4 | 9.1 |
| The peer that is behind is synced | 9.6 | 8.9 | 9.4 |
| And the one ahead | 7.6 | 6.6 | 6.3 |

The first step alone gained little. The last 4,000 were in the pool of the side ahead, and took three seconds to find among 130,000.

## Results

At 5376d61, with all of about 224,000 packages timed. Seeds 19, 22 and 8 were not used before.

| Seed | Branches | Slowest at b0271ac, s | Late then | Slowest now, s | Late now | Rescues that waited, p99, s |
|---|---|--:|--:|--:|--:|--:|
| 6 | two | 8.6 | 0 | 5.3 | 0 | 1.3 |
| 22 | two | 9.9 | 0 | 7.6 | 0 | 1.6 |
| 7 | three | 12.4 | 4,457 | 8.1 | 0 | 2.0 |
| 19 | three | not run | | 9.6 | 0 | 1.4 |
| 8, uneven | two | not run | | 6.6 | 0 | 1.2 |

**The goals of 5 s and 0.7 s are missed, and three branches leave little margin.** A builder needs 40 to 50 MB, which is 3.3 to 4 s of its link,
after 0.5 s for the link itself. The ordinary packages that come by courier, a quarter of all transactions, still spread by gossip as well.

For a rescue, a dial and a handshake across the world take 2.5 round trips, which can be 0.7 s by themselves. At 300 tx/s, where no link is
full, p99 is 0.73, 0.97 and 1.18 s in seeds 4, 6 and 7. Starting a dial afresh every 100 ms, and not 400, gave 0.63, 0.77 and 0.83 s. We did not
keep that: 12,000 couriers would send a dead builder 120,000 packets a second.

On real nodes we ran only one check, `ferro faults` (`070efa2:results/reorganizations/faults-31.txt`) with `--nodes 10 --builders 3 --seed 31` and the kinds
`partition`, `one-way-partition`, `isolation` and `kill-in-reorg`. No package was late. It failed `rescues/outrun`, which is a known failure.
