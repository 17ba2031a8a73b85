# A starved main loop shares time, and block jobs give way

*Since replaced by [the scheduler](scheduler.md). Block jobs still give way.*

[The last attempt](catching-up.md) left `ferro bench --hostile` failing its gate in two runs of three, with a longest turn of 29 to 60 ms whose cause was unknown.
This time we traced first. All figures are real.

**The gate now passes in three runs of three, and two of them meet all three goals for rescues.** These are of the release build of b9577cf (reports: `070efa2:results/hostile/b9577cf.txt`),
which also has that day's other work on gossip and on the cost of blocks.

| Run | Worst p99: courier (goal 0.5) | gossip (2) | `sendrawtransaction` (2) | Ordinary late | Longest turn, ms (10) | Switch, s |
|---|--:|--:|--:|--:|--:|--:|
| 1 | **0.81** | 1.16 | **2.07** | 0 of 743 | **401** | 3.1 |
| 2 | 0.39 | 0.64 | 1.45 | 0 of 725 | **18** | 1.8 |
| 3 | 0.39 | 0.74 | 1.05 | 0 of 731 | **21** | 2.3 |

In the first run all five watched nodes had a turn of 383 to 401 ms, so we think that the whole machine stood still for that long. We have no other evidence of that.

## How we looked

Temporary probes logged, at all 48 nodes, when each transaction was requested, delivered, sent to be verified and pooled, and at builders when it was offered. A script followed each
slow one back from its last builder to its wallet's node. Others logged each block's stages and the time of each kind of input, sampled every thread's wait for a core, and ran `perf`.

Two things misled us. Compilers at idle priority took over half of the cores from our first run, because Linux shares cores between login sessions before it looks at priorities.
The later runs had a session with a high weight. And timing inputs by the wall clock blamed the starting of jobs for a third of the main loop. That is only where the thread loses its core.

## What we found

The cores are all busy at the first block, and from the six rushed blocks until the reorganization is over. Some 68 threads then want 24 cores, so a main loop gets about 0.4 of one.

1. **A busy wallets' node left its links unread for seconds.** A turn gave inputs 2 ms by the wall clock, and then did a slice of every kind of its own work, which took up to 15 ms.
   Work for a block was never put off. After a reorganization the busiest such node read its links for 1 to 3% of the time, and its payments were among the slowest.
2. **The attacked builders spent their share on serving blocks.** Relays fetch five blocks of 30 MB that their pools lack. After each request, and each job that answered
   some, the block protocol compared every neighbour's tip with ours several times.
3. **Rescues stood in the intake behind cheaper payments.** Among gossip links the best offer went first. But a [rank](crowds.md) is a number near 220 and a feerate one near 100,
   so a rescue from a calm neighbour waited for everything from those in a flood.
4. **Jobs for blocks took 3 to 7 cores from the main loops**, at the same priority.
5. **The longest turns were the announcer's tick**, which offered a whole burst at once. Up to half of such a turn was page faults. Touching a new huge page seems to take about 5 ms in this virtual machine.

## What we changed

- **Time is shared by measuring it.** After a slice of the node's own work, proven links and other threads may take twice as long. That replaced a count of turns and the exception for blocks.
- **Requests for a block's transactions are only queued**, and the timer serves them between the node's other work.
- **Gossip links take turns at the intake.** Their turns were at first by package, which let strangers with long checks starve an honest link, and are [now by size](../crates/relay/src/intake/queue.rs) (2644ecc, after the runs above). Within a line express goes first, and every other turn goes to the oldest.
- **Strangers get a fifth of the reading** while proven links wait. They had a third.
- **A relay's block jobs run at `job_niceness = 10`.** A builder's do not, since its template waits for its tip.

The announcer's tick was cut into slices, and ranks were made to follow feerates, in other work at the same time. The steps below are one run each, with probes, on a machine that was also compiling.
The first build passed here too, so only the slowest ordinary transaction says much about the gate. The reports (`070efa2:results/hostile/sharing-time.txt`) are kept.

| Step | Host's wait for cores, s | Worst p99: courier | gossip | `sendrawtransaction` | Slowest ordinary, s | Longest turn, ms | Switch, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before (edc33df) | 19 | 0.38 | 1.07 | 2.09 | 6.3 | 48 | 3.2 |
| Inputs get three times the slice | 9 | 0.38 | 1.50 | 2.47 | 9.5 | 49 | 3.8 |
| Twice, with serving on the timer and turns among links | 18 | 0.40 | 1.52 | 1.79 | 6.0 | 70 | 3.7 |
| Less for strangers, and niceness 10 at all nodes | 11 | 0.36 | 0.90 | 2.05 | 2.0 | 36 | 5.2 |
| Niceness 10 at relays only, and the tick in slices | 5 | 0.40 | 0.82 | 1.67 | 4.7 | 20 | 4.0 |
| Niceness 5, express first, and the new ranks | 7 | 0.41 | 1.76 | 1.86 | 4.6 | 57 | 5.9 |
| Niceness 10, and a lead for high offers (62a6ac1) | 50 | 0.54 | 1.46 | 2.13 | 7.0 | 37 | 6.5 |

## What failed

- **Sharing time alone made it worse.** Serving blocks counted as reading, so the intake of the attacked builders got a tenth of their time.
- **A lead for high offers** (62a6ac1) put a link's turn off by 4 ms for each step that its best package was below the top. Other lines then waited up to 4.7 s, and were downloaded twice. Its run had
  a busy host, so the comparison is weak, but nothing in it was better. We removed it.
- **The first cut of the strangers' share also cut the listener's.** With `lab/tools/starved-builder` and [its four attacks](dialling-again.md), the p90 of a courier that dials again went from 1.3 and 2.0 s to 7.2 and 8.0 s.
  With the listener's share restored it is 0.8 and 1.1 s.
- We did not build a thread for strangers' links. With the smaller share, and while the flooded builder was starved, the classes that strangers can join for nothing took 3 to 15% of its main loop.

## What it costs

Calm CPU is the same. `lab/tools/compare-nodes BEFORE AFTER --seed 7` gave a relay 50.3 and 49.9 µs for each transaction, and a builder 70.7 and 69.1, in quick builds of 09dcf94 and 87da045.

**While all cores are busy, tips come later.** One relay took 4.5 s in place of 2.3 over one rushed block, and the switch was slower in every step above, until reorganizations became cheaper. We did not time tips in the calm benchmark.
A relay's mean memory under attack is 322 to 347 MiB, and was 279 to 290. Blocks that wait longer may be the cause.

## What is left

- `sendrawtransaction` is slower than a package because it takes no express. Each hop is a tick and one and a half round trips. From the node with one link that is 1.3 to 1.5 s with no queue at all, so its goal of 2 s has little margin.
- At a starved builder some lines of the intake still wait for a second. We suspect the debt of neighbours that forward attackers' packages, and did not confirm it.
- A turn adds up its reading, a slice of the intake, the tick and the writing, and any page faults. In a burst that is 12 to 20 ms, so the goal of 10 is missed.
- After the reorganization many links start a full pool sync, which takes up to half of a builder's main loop for a few seconds.
- A courier without credit [still falls behind](dialling-again.md#what-is-left) at a starved builder, and has less of its time than before. Narrowing the sender's window when answers are slow would also
  throttle paying couriers at any overloaded builder, so we did not build that.
