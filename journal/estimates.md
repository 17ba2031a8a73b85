# Fee estimates that come true

**The problem.** `estimatesmartfee` read the feerate that lay `conf_target` blocks deep in the node's own pool.
That forgets everyone who has yet to arrive, and under congestion they take most of each block. Paying exactly
that estimate, 82% confirmed within one block and none within twelve. It also believed junk that only relays
hold. Unmodified Lightning nodes price their claims with this call.

**The goal.** While demand swings between 0.7 and 1.6 blocks, and for targets of 1 to 12: conservative in time
95% of the time, economical 80%, and a median of at most twice the least that would have done.

## The design

A package must outbid the backlog and the arrivals. Neither is measured in a relay's pool.

- **The backlog** is what the builders report: their feerate at 1, 2, 3, 4, 6, 12 … blocks of depth. The node takes
  the lower median at each depth, and the deepest that clears in time in the room that arrivals leave.
- **Arrivals** are read from blocks. Each block's feerate at every 5% of its depth is worked out when it is
  validated, and kept with its header (50 bytes), so a restart forgets nothing and a reorganization needs no
  undoing. The feerate at 75% of a block is what the block would have cost had demand been a third greater. So
  **the margin is a depth, and not a factor on the price**: it suits any spread of bids, and is nothing while
  blocks have room to spare. The market is the median of three blocks at each depth, so no one builder moves it.
- **The depth is calibrated** on the last 288 blocks: the deepest that would have been in time 19 times in 20
  (7 in 8 for economical), and between 40% and 75% (85%) whatever the history says.
- **Precedents can lower it.** If prices came down within the target nearly every time that they were this high,
  that lower price is enough. Without such evidence, a long target pays as much as a short one.

## What was compared

    cargo run --release -p ferro-node --example estimates -- detail

It is a simulated market of one pool, with 48 shapes of demand, bids and sizes, 4 runs of 200 blocks each, and one
estimate at a random moment before each block. Each cell is the percentage in time and the median overpayment, over
all shapes. The last column counts shapes in which some target misses the goal. The raw output is
`070efa2:results/estimates.txt`.

| Conservative | 1 block | 3 | 12 | Shapes too late, too dear |
|---|---|---|---|---|
| Depth in the pool (e160449) | 76%, 1.00 | 41%, 0.97 | 34%, 0.89 | 48, 0 |
| The builders' next-block price | 35%, 0.97 | 57%, 1.00 | 74%, 1.00 | 48, 0 |
| A quantile of past prices, or that price | 95%, 1.22 | 94%, 1.21 | 92%, 1.32 | 30, 4 |
| Ours with no reports, as with the courier off | 99%, 1.26 | 99%, 1.27 | 97%, 1.26 | 10, 12 |
| **Ours** | **99%, 1.26** | **99%, 1.27** | **98%, 1.35** | **7, 12** |

| Economical | 1 block | 3 | 12 | Shapes too late, too dear |
|---|---|---|---|---|
| Depth in the pool (e160449) | 35%, 0.97 | 25%, 0.77 | 31%, 0.69 | 48, 0 |
| A quantile of past prices, or that price | 88%, 1.11 | 87%, 1.15 | 89%, 1.26 | 12, 3 |
| **Ours** | **98%, 1.14** | **98%, 1.16** | **97%, 1.24** | **0, 4** |

On real processes, with a wallet's node that is killed half way, see [the wallets' guide](../docs/wallets.md#fee-estimates).

## Where it misses

- **The first two blocks of a sudden jump.** The median of three blocks needs two to move. With a jump from 0.7 to
  1.6 every 40 blocks that is 5% of the time, and conservative is in time 94.3 to 94.9%. That is six of the seven
  late shapes. Believing the newest block alone cut late shapes from 7 to 2 in tuning, at no cost. We did not take it,
  because one builder could then set every wallet's fee by stuffing one block.
- **Bids in round numbers.** If everyone pays 2, 5, 10 or 20, one step up is 2.05 to 2.56 times. All twelve dear shapes are these.
- **Rare bursts between quiet spells** (6 blocks in 30, among the tuning shapes). To be ready for a burst 95% of the
  time, conservative pays several times the minimum while it is quiet. No estimator can have both there.
- A backlog that is draining looks like arrivals, so long targets overpay until it has gone.
- With the courier off there are no reports, and a sudden flood shows only after two blocks.

## Wrong guesses

The first margins (1 miss in 40, and 20 precedents) looked fine on ten tuning shapes. On the first 42 unseen shapes
they were in time 99% of the time and too dear in 23, and the test on real processes failed at 2.16 times. A short
history made the calibration take its one worst moment, and no precedent could yet cap it. Those shapes then became
tuning shapes, and the 48 above were drawn afresh and run once.
