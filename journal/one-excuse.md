# One excuse for lateness

The judge passed runs that it should have failed. It now has one rule: a package's clock runs from when it was scheduled, and stops
only while a recorded fault cuts that package off from the builders. [docs/testing.md](../docs/testing.md) states it. All
runs here were of real processes on a busy machine, mostly at a sixth or a third of peak traffic.

## How we knew

A review doctored two records of e160449. With 384 of 396 eligible packages refused, promise 3 showed nothing broken, because a
package with no acknowledgement was skipped. With every arrival delayed by 15 s, it flagged 108 of 1,741, because any fault on a
builder or the links began the ten seconds again, and those restarts chained. And `ferro faults` never read its own gates. Our first
run of that commit (`--seed 1 --rate 500`) printed "No promise was broken" beside 61 late packages and 71 missed deadlines.

Each excuse had been added to explain one honest run. Nobody had asked what a dishonest one could now get away with.

## Options

We measured a rule by adding 15 s to every arrival in a real record, and counting how many it flagged.

| Rule | 17 faults, no splits: of 1,228 | 23 faults, split for over half the time: of 1,763 |
|---|--:|--:|
| A fault begins the ten seconds again (e160449) | 141 | 210 |
| The clock stops in a split, and while the wallet's node is down or has lost its disk (a710504) | 802 | 437 |
| **The clock stops only in a split, or while no builder runs** | **1,228** | **454** |

The records are those of `--seed 7 --rate 300 --seconds 40 --nodes 5 --kinds kill,restart,empty-disk,pause,old-disk,full-disk` and
`--seed 1 --rate 500`. In the second, most packages really were cut off for 5 of their 15 s. No rule can test promise 3 during a
split, which is why each report gives the share of packages that none touched. Both of the review's records are rebuilt in
`lab/check/tests/it/delivery.rs`, where every doctored package is flagged.

The middle rule was our first guess, and it looked obviously right: surely a package is cut off while its node is dead. But the
load's wallet turns to another node within half a second, so an honest run needs almost none of that excuse and a dishonest one gets
all of it. The general lesson was to **make the client more persistent instead of making the judge more forgiving**. Three excuses went that way:

| The old excuse | What the wallet does now |
|---|---|
| A full disk refused it. All 61 late packages above vanished with this | It tries the next node, with its clock running. `storage-failed` from a disk that we had not filled fails the run |
| The watch ended after 30 s, before its time was up | It is watched until 90 s after the traffic ends, so what never arrives always fails |
| Its disk was wiped, and the node was back before the wallet looked | It notices every restart, however quick |

## Deadlines

The same rule serves, with blocks for seconds: a block does not count if it was made while the package was cut off from that place.
A split now records its sides, and a block's side is that of the node that was first known to have it.

That leaves misses which a fault plainly *caused* and did not *cut off*. A split orders up to four blocks in a second. We traced three:

- by gossip across the world, a rescue was sent 0.33 s before its third block;
- one split ended as the next began, and its five blocks came in 1.1 s, while the old links took 1.3 s to come back;
- a builder that held the rescue was killed, and made three blocks from an empty pool within 0.4 s of starting.

We could excuse every ordered block, or space the blocks out. The first is how the old judge grew, and the second changes a test
because it fails. So they fail, as `rescues/outrun` and `rescues/restarted-builder`, and are listed as expected. They have names of
their own so that they cannot hide `rescues/passed-over`, a builder that had the time and left a rescue out. Be aware that we drew those
names after seeing the failures: seeds 21 and 22 first failed as `passed-over`, and the same records were then judged again.
Whether a builder should wait a moment for its pool is a question for the specification, which says that it does not.

## What the stricter judge found in the instruments

A clock that never restarts shows stalls of 7 or 8 s that nobody had looked at. Neither of these was the node's fault.

- **"An eighth of the packets" was every handshake.** The fault dropped packets whose IP identification ends in three zero bits, and
  Linux gives each SYN-ACK the identification 0. Under it 0 of 200 connections opened, so a node that restarted stayed alone until the
  fault ended. Now 146 of 200 open at the first try, near the 153 that losing an eighth each way predicts.
- **A paused builder stayed in the denominator** if it had ever been restarted, because the load still watched its first process.

One more failure was ours. A paused node "stopped unasked" with nothing in its log, at the moment when the shell that had started the
run exited. A stopped `sleep` is hung up in the same way.

## Records

The excuse for a rescue that a reorganization of over 24 blocks had cost (b030e57) is gone: at the end every package that is owed must
be decided, however deep it once was. A record may be missing only if it was abandoned, superseded, or 144 blocks deep (24 for a
confirmed `sendrawtransaction`). Superseding now needs a higher fee and every rung of a ladder, and must have been sent before the record
was found missing, which the old judge did not ask.
