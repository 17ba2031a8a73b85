# Hostile carriers, bad builders and spies

Carriers and signed receipts were modelled with hostile links only. Junk at a carrier, lies and the rescues' lane were not modelled at all. So the lab got attackers for each,
and the old ones were ported. All figures are simulated, with seed 1, unless they say otherwise.

## What was added

| Attack | How it is built | Why not otherwise |
|---|---|---|
| `carrier-drops`, `carrier-lies` | A real node with a courier, which carries all but rescues. | One that drops everything is given up after one payment. |
| A builder that signs falsely | The liar has that builder's key. | A hostile process in a builder's place would make no blocks and answer no poll. |
| Builders that swallow or are cut apart | The simulator's links drop what they would pass on. | Real builders have no such switch, so `bench --hostile` lacks these two. |
| `droppers` | Hostile links take only the timed packages out of each message. | A link that swallows all is soon not used. |
| `carrier-junk` | Replays under new salts, refused packages and questions, at a low rate on each of 100 links. | |
| `lane-flood` | Each link pays for one bump in 160. One link at a time spends its identity on a forgery. | At first each link forged in turn. All were soon banned, and the flood had a tenth of its strength. |
| `spies` | Honest relays that note who first told them. | |

A settled node dials nobody new, and only outbound peers carry. So on real processes the hostile carriers have their targets dial them, by `addnode`.

## What they found

**A carrier multiplied strangers' bytes.** Each link had an allowance of its own, so 100 links had 100. `ferro sim junk --nodes 24 --seconds 14 --tx-per-s 40` had 9 packages late, by up to 13 s,
because a builder's network card was full. With one allowance for all of a carrier's links, the slowest takes 0.8 s.

**All attacks at once still fill that card.** `door-signatures` and `door-quotes` had already brought `hostile` to 7.7 s at that size. With the two new crowds, over half of the packages are late. With cards of 1 Gbit/s in place of
100 Mbit/s, the slowest took 0.9 s. That is [a known limit](bugs/flood-fills-a-builder-s-downlink.md). The crowds were first put into `hostile`, which then failed. That run is now `hostile-junk`, an expected failure of `tools/storms`.

Carriers make that limit worse. In its own test, with cards of 25 Mbit/s, 75 of 619 packages are late if bump loops and the clog only push, and 368 if they ask to be carried.
Before the scheduler, the second run also lost its contested rescues to their pins. [Most of that is now fixed](bugs/honest-nodes-swell-a-flood.md).

Forged, replayed and falsely signed receipts and spoiled copies made nothing late.

| Share of sources that spies name | 5% spy | 20% spy |
|---|--:|--:|
| Gossip, 400 nodes, seeds 1 to 3 | 46 to 49% | 88 to 90% |
| Gossip, 60 nodes | 42% | 88% |
| One carrier, 60 nodes | 12% | 34% |

The spies only go by who told them first. A spy that is a node's carrier knows the source for certain, from the request's empty path.

## Do the old attackers still bite?

A push no longer travels on, so bump loops, conflicts, clusters and the clog's heap now ask to be carried. On real processes,
`ferro bench --hostile --nodes 10 --builders 4 --rate 50 --seconds 10 --scale 2` gave these counts, once each:

| | Before carriers | With them |
|---|--:|--:|
| `bumps`: versions that witnesses heard | 1,004 | 1,103 |
| `withhold-route`: packages withheld; pushes or requests swallowed | 363; 780 | 478; 44 |
| `carrier-drops` and `carrier-lies`: parcels withheld | | 197 |
| `flight-jam`: copies spoiled | 425 | 511 |
| `twin-signatures`: relatives asked for | 39 | 49 |
| `push-clog`: findings that builders signed about its junk | | 228 |
| `split-relay`: MB relayed | 2.1 | 2.2 |
| `split-flush`: the relays' floor, sat/vB | 61 | 61 |

A false route now lures far less, since a node prefers the carriers that have brought receipts. The hostile carriers take its place.

The figures above are from attackers that always asked to be carried. That spared gossip's account, and `clusters` then caused no refusal there. So they now push half, and ask for half.

## Selective droppers in `hostile` and `one-honest-relay`

`hostile` now has hostile carriers and timed payments, and its attackers ask to be carried half of the time. In `one-honest-relay`, every other node has the links of `droppers`.

One test then failed: with 12 nodes and seed 3, `hostile` passed although restoration was planted off. Its only two cycled rescues came back after up to 5.9 s, which is about what all traffic was queueing for.
A contest's moves are 2 s apart, so we infer that they reached the builders out of order. That was not traced. The planted run now has network cards ten times as fast, and its control is unchanged.

Each run below has 14 s of traffic at 30 tx/s, with the courier, once. *Renewals* is the sender before [the one loop](one-loop.md). All have the old gossip.

| Scenario | Sender | Nodes | Seed | Late | p99; slowest, s | CPU, s | GiB |
|---|---|--:|--:|--:|--:|--:|--:|
| `one-honest-peer` | 070efa2 | 1,000 | 7101 | 0 of 406 | 3.42; 3.99 | 103 | 1.1 |
| `one-honest-peer` | Renewals | 1,000 | 7101 | 0 of 406 | 3.18; 3.47 | 359 | 1.2 |
| `one-honest-relay` | Renewals | 1,000 | 7101 | 0 of 546 | 0.30; 2.24 | 301 | 1.1 |
| `hostile` | Renewals | 1,000 | 7101 | 0 of 540 | 0.30; 1.98 | 797 | 2.3 |
| `hostile`, 40 tx/s | Renewals | 24 | 1 | 0 of 524 | 6.23; 7.81 | 30 | 0.2 |
| The same, courier off | Renewals | 24 | 1 | 0 of 524 | 7.11; 7.11 | 32 | 0.2 |
| `one-honest-relay` | Renewals | 12,000 | 7101 | stopped when that sender was replaced | | 706 | |
| `one-honest-relay` | One loop | 12,000 | 7101 | 0 of 549 | 0.26; 1.24 | 3,996 | 11.9 |
| `hostile` | One loop | 12,000 | 7102 | stopped for lack of time | | over 6,200 | over 12 |

With the slow gossip and previews, the 40 runs of `tools/storms` were made with 120 nodes in place of 1,000, and seed 7103. 39 passed, and `hostile-junk` without the courier was not finished.
**`one-honest-peer` was slower there than at 070efa2:** its p99 was 2.71 s against 1.85 with the courier, and 2.62 against 1.85 without. That is not traced.

## What is left

- Five seeds of each at 12,000 nodes, on today's code. That is about 20 core-hours, if `hostile` costs 2.6 times as much there too.
- `tools/storms` at its 1,000 nodes, and `one-honest-peer` beside 070efa2 with the slow gossip.
- No attacker sends real processes a block that a builder has signed although it is invalid. Only the fuzzer does that.
