# A rival that confirms is a loss

The simulator's hardest scenarios passed when they should have failed. A rescue now arrives only when the builders hold it,
`everything` has full pools and a block a minute, and one table says which scenario must catch which planted fault.
All figures here are simulated. [journal/runs/storms.md](runs/storms.md) has the scenarios as they are now.

## How we knew

`ferro sim everything --plant no-restoration` passed on three seeds of three at e160449. The clock of a contested rescue stopped when
the builders held it *or the chain had spent one of its coins in another way*. With a block every 2 s and a move every 2 s, the
attacker's pin nearly always confirmed before the wallet had moved. `ferro bench --pins` had the same rule.

## The 4.0 and 6.5 s

`ferro sim everything --nodes 100` gave its cycled class 6.5 s with seed 5 and 4.0 s with seed 6, where we had published 1.0 to 2.3 s.
We guessed that the withdrawal was slow to get past the withholders at full traffic. We were wrong. We logged which of the four
transactions each builder had, at each step, for all 56 contests:

- 38 "took" 5.5 ms, which is one step of the simulator. A block had already ended them.
- In the slowest of each seed, **no builder ever had the rescue or the displacer**. The pin had confirmed before the rescue was sent.
  The reorganization then undid that block, which brought the contest back to life, and the clock ran until the pin had confirmed
  *again* at every builder. That block held what the reorganization had returned, and took 3.3 to 3.7 s to reach them all.

So the figure was the time that the attacker took to win twice. The published 1.0 to 2.3 s came from the same clock, and we have withdrawn it.

## When may a block come?

Counting a confirmed rival as never is not enough by itself. While the displacer is pooled it pays the most, so a correct builder must
confirm it, and the scenario would fail on a perfect node.

| Option | Why, or why not |
|---|---|
| Leave out the contests that a block decides | The run then chooses its own denominator. A node that is slow enough for a block to come is excused. |
| Make blocks scarce, and price the attacker under them | That works for a pin. A displacer must outbid a rescue that makes the next block. |
| **Begin a contest only if it ends 10 s before the next scheduled block** | Chosen. The workload decides beforehand, from the clock alone, and after that nothing is excused. A run with no room for a contest fails. |

On real nodes `--reorg` can make blocks at any moment. There, a contest that such a block settled *before* a move is not timed from that
move, and the report gives both counts. One that is settled after the move is never.

A cycle has three times. The headline runs at each builder from when the conflict leaves its pool, as the specification says. That is
6 to 11 ms, because each builder restores the rescue from its own store. Alone it would hide a withdrawal that never arrives,
so the old clock, from the withdrawal's submission, is still held to ten seconds. The whole absence is reported too.

## Six blocks in a run of 14 s

`everything` had quick blocks only so that there would be six to undo. They are now made before the traffic, with 20,000 payments at peak.
No rescue is in them, so the deadlines lost their extension of 8 blocks. `reorg` still undoes blocks that hold rescues.

Filling the pools nearly weakened a check. The ledger asks for no delivery of ordinary traffic once any pool is full, since it cannot tell
what was rightly evicted. So the filler pays 1.01 to 1.2 sat/vB, no floor can pass 2.2 while any is left, and the scenario asks that
everything over 2.25 be at the builders ten seconds after the traffic ends: 60,219 submissions at 100 nodes. `--plant patience` fails that check.

## One honest peer

The old scenario left couriers and the links between builders alone, and so its 0.177 s measured the courier. Taking those away too has a
consequence that we had not seen. If each node draws one honest link, the links form a few rings with trees on them, and nothing can cross
from one to another. The scenario moves one link of each to join them. The result is nearly a tree, and a deep one:

| Nodes | Delay of the links alone, on the longest path to a builder | Rescue p99 |
|--:|--:|--:|
| 200 | 2.0 s | 6.9 s |
| 1,000 | 3.3 s | **13.0 s** |

(`ferro sim one-honest-peer --nodes N --tx-per-s 40`, seed 1, with `--seconds 10`.) Each hop takes an offer, a
request and a delivery, which is three times the delay. The depth grows with the square root of the size, so at 12,000 nodes we expect the
delay alone to be over ten seconds. **We see no way to keep promise 3 as it is worded against this attacker**, who holds the wire to builders
whose keys are known. We list the failure as expected, and kept the old scenario as `one-honest-relay`, without its two excuses: it is
the attacker who only runs relays.

## Plants

Two plants were caught only by luck, and their tests had been written around that ("any of 12 seeds", "the sum over 4").

- A lying disk showed only if the seed drew a crash at the right moment. Every fault run now ends by cutting the power of all nodes,
  and each must come back with the records that it had.
- Patience did harm only if a silent relay happened to be first with an offer at a builder. With seed 1 of 8 it did none. Silent
  relays now open 24 links, and 10 seeds of 10 catch it. The plant also turns the courier off, which would otherwise rescue the payments.

## What comparing with e160449 found

Rescue times in `peak`, `bumps`, `orphans`, `reorg` and `splits` were the same after gossip and saved packages had been rewritten. `mischief`
passed too, and only the comparison showed that its p99 had gone from 0.47 to 2.09 s
(`--nodes 60 --seconds 14 --tx-per-s 300 --courier off`). With the `clusters` attacker alone, honest nodes delivered 884 MB to each other,
where they had delivered 137 MB. For each replacement of 2 KB that a node refused, every neighbour with a different version of the
cluster sent it all 64 transactions. The request now leaves out the pooled members from which the package does not descend: 428 MB, and a p99
of 0.36 s in place of 1.03 s (0.23 s at e160449). The rest is the question before it, which is answered with bodies where a yes would do.

Still worse than at e160449: under `conflicts` a relay downloads each honest transaction 1.28 times (0.99 before), and under `bumps`
1.22 times (1.15).

## Our own mistakes

- The traffic first began as soon as the pools were 97% full, with filler still on its way. At 1,000 nodes the rescues of the first seconds then took
  3 s by courier. The run now waits until the network cards are idle, and the p99 is 0.18 s. It had passed either way. What it showed
  remains true of the simulated node: a courier waits behind gossip at a card that is saturated.
- We first counted the bump loop's best version as never if a block confirmed an earlier one. It failed a correct run in which the block
  came 0.3 s after the last bump. That is the attacker's own payment and no rescue, so it keeps its old rule, and the run says when that applied.
- Our first island kept its gossip links to builders, and swallowed only the bodies. Its nodes saw most builders as neighbours, rightly
  concluded that they were on no island, and failed. A node that gossips with a builder has an honest path to it.
