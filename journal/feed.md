# The feed

**Problem.** 12,000 nodes on 2,048 cores means 52 relays on each host of eight, and 20 fitted. Two rounds of local tuning had gained nothing. A profile of relays without wallets showed why: of 18.5 µs for each transaction, 5.9 went to keeping track of who has what. Each was offered 7.5 times, and entered six tables or queues besides the pool's.

**Design.** A relay follows one peer, which sends it what its own pool took, in batches. Its other peers only audit that, late and in bulk. Offers stay for whatever no feed brings, and a relay returns to them whenever it has a doubt. Every relay still makes every check.

## Starved relays

The first version was taken out again, because two of the simulator's tests in `scarcity` failed with it. In the first, 513 of 1,105 packages were late, and relays answered that they were catching up.

Offers obey windows, which narrow after a stall and shut while a node that is behind connects a block. Batches had none: a slice of 120 packages took such a relay 1.4 s, and no block went first. Now **a slice of the feed is no larger than those windows**, and is shut when they are. None of 1,094 was late then, and the p99 was 1.3 s. A node whose backlog is 6 s old cannot judge everything, so it takes offers for 5 s, which bring the best first. We did not return to offers whenever a node is behind: every crowded host is, at every block, and offers cost twice as much.

## What it gained

Measured with `lab/tools/dense-relays`, 15 relays for each program, on a machine with five times more work than cores. The new program had no link-time optimization and no compiler profile, which alone cost it 1.27 times in an earlier run. So these figures are rough, and f7429a71's row is not a fair comparison.

| One run | Core | Share of the builder's transactions taken | µs for each one taken | Offers a second | Segments a second |
|---|--:|--:|--:|--:|--:|
| f7429a71 | 0.060 | 0.98 | 16.9 | 27,000 | 198 |
| New, `gossip.feed = false` | 0.062 | 0.71 | 26.7 | 19,000 | 168 |
| New, with the feed | 0.057 | 1.00 | 19.8 | 3,600 | 166 |

The feed by itself took 0.74 of the time for each transaction, though the row that it is compared with fell behind. In that run each relay left a stale upstream 1.3 times a minute, probably because starved builders stalled. In a run by itself none did: a relay got 480 offers and 6 duplicates a second, and sent 148 segments. Its profile had no part of gossip above 0.5%. Copying took 9%, and fresh pages 7%.

| `ferro sim`, 120 nodes, p99 in seconds | Rescue | Package | Payment |
|---|--:|--:|--:|
| `one-honest-relay`, without and with the feed | 0.18, 0.18 | 0.14, 0.14 | 1.6, 1.7 |
| `one-honest-peer` | 3.1, 3.8 | 1.5, 2.2 | 2.9, 5.5 |

**`one-honest-peer` is slower.** Its siege begins while the nodes have feeds, and a source then hides its payment for 4.5 s.

Not done yet: records of 56 KiB, to which the prototype owed most of its fewer segments; moving to a nearer upstream; the storm; the lag among 12,000 nodes; hostile upstreams on real sockets and in the fuzz targets; and the hostile benchmark with and without the feed.

## Earlier trials

A throwaway prototype had a fixed upstream and no defences. It ran beside f7429a71 on the same cores. Like runs differed by a fifth, so compare only within one.

| µs for each transaction | Calm | Storm | Calm, prototype |
|---|--:|--:|--:|
| Listing and sending offers | 1.6 | 1.7 | 0.2 |
| Reading offers, requests and verdicts | 2.1 | 2.0 | 0.35 |
| The intake's queues | 1.6 | 2.1 | 0 |
| Pool sync | 0.6 | 0.5 | 0 |
| Admission, and reading coins | 5.4 | 5.7 | 3.15 |
| Decoding, hashing and simulated signatures | 2.4 | 2.4 | 2.0 |
| Real signatures | 0 | 10.8 | 0 |
| Sockets, copies and cipher | 1.8 | 1.9 | 1.85 |
| The block | 1.9 | 2.7 | 2.0 |
| The rest | 1.1 | 2.0 | 1.05 |
| **All** | **18.5** | **31.8** | **10.6** |

| Each row includes those above | µs, two runs | Segments a second |
|---|--:|--:|
| f7429a71 | 19.5, 23.2 | 179 |
| Feed, audits, 56 KiB records, and pool sync thirty times less often | 12.4, 14.9 | 70 |
| A short path in the pool for lone transactions | 11.3, 13.9 | 70 |
| Staged reads of coins, and AES-GCM | 10.5, 12.3 | 69 |

The floor is about 2.5 µs: txids, simulated signatures, merkle trees, the cipher and the kernel's copies. A model that kept the pool as a log reached 3.7.

- A relay whose upstream sent nothing stayed five seconds behind, by audits alone, and cost 18.4 µs.
- **A feed that gave real signatures to the intake cost as much as no feed**: 33.7 µs against 32.5. Probably its packages were passed on late, audits fetched them, and gossip began to hurry.
- Hashing sixteen at a time gained 0.1 µs. An arena for transactions gained 0.5 at most, for 25 MiB. Sorting index pages lazily gained nothing clear.
- Batches that builders sign, as in Narwhal, were not built: relays would have to carry what is under their floors.
- In two storms the unpatched relays took only 45% of the traffic. Their ring had two links to builders, and had dialled both. So it was a stranger there, and shared the builders' time with the attackers. With such a ring, later storms took 47 and 58%, and thousands of requests to the builders timed out. Once the builders dialled the ring it took 75%, and the rest is about the attackers' bumps.

## What safety added

| The prototype | What could go wrong | As built |
|---|---|---|
| Believed its upstream's distance | A liar always wins, and full slots make loops. | Roots sign a stamp every 500 ms, which comes with its path. After 2 s without a fresh one, a relay takes offers. |
| Kept its upstream | One that withholds delays a whole subtree for good. | Audits that keep finding what it left out end that. A second such upstream within a minute counts as a siege. |
| Waited 3 s at each hop to offer anything | Too slow for the ten seconds | What came outside the feed is offered at once, within a budget for each link, and otherwise after 2 s. A node with no courier link takes no feed at all. |
| Muted all offers | A full upstream hides what is under its floor. | The stamp carries the path's highest floor, and the relay takes offers below that. |
| Had no meter | Split junk would flow down a tree without a bound. | Batches spend the same rates as offers. An upstream whose refused bytes pass the rate for pushes is left. |
| Rotated out peers that bring nothing | Those are the honest auditors. | Naming what the relay holds counts as useful. |
| Hid a payment for 1.5 s | The first offer would name its source. | The source waits 4.5 s for the feed, and then passes it on in place. Its carrier waits 4. |
