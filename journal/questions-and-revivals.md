# Questions get a class, and revived rescues leave early

## The problem

By courier, the hostile benchmark's worst p99 had risen from 0.30 to 0.44 s at 5c6418f6 to 0.53 to 0.86 s. Its last poll's p99 rose from 0.03 s to 0.3, and wallets' reads share that queue. A rescue that a reorganization revives took seconds, and no benchmark timed it.

## How we knew

Temporary probes logged each node's wall and CPU time by class of work, each read's wait in its queue, and each job. Every figure below is from `ferro bench --hostile` on 32 cores, with the probes in. They are single runs, on hosts that were not equally quiet.

**Reads waited for a debt, and not for a slice.** 5ab4f944 put them in the chain's class. After a slice of 8 ms there, the other busy classes are owed 57 ms before that class has its next turn. During a reorganization a builder's main thread gets 10 to 35% of a core, so reads waited up to 460 ms.

**A revived rescue waited for its own node.** That node offered it only after its own switch, and relays' jobs give way. Builders switched 2 to 6 s after the order, and relays up to 8 s. The benchmark now has the class `revived`, timed at each builder from that builder's switch.

## What each change gains

The seed is 9401, except in the last row. Each cell is a p99 by courier, in seconds.

| Questions' class | Moves' class | Early offers | `storm` | `flooded` | `reorg` | Its last poll | `revived` | The switch | Wait for the host, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| the chain's | the chain's | no | 0.567 | 0.665 | 0.560 | 0.410 | 6.97 | 2.3 | 43 |
| the rescues', as at 5c6418f6 | the chain's | no | 0.247 | 0.254 | 0.340 | 0.133 | 3.56 | 5.5 | 9 |
| **their own** | **the chain's** | **yes** | 0.230 | 0.257 | 0.420 | 0.172 | 0.544 | 6.2 | 25 |
| their own | their own | no | 0.277 | 0.269 | 0.261 | 0.100 | 3.23 | 3.2 | 9 |
| their own | their own | yes | 0.265 | 0.326 | 0.660 | 0.289 | 0.866 | 5.0 | 24 |
| the same, seed 9402 | | | 0.226 | 0.269 | **1.80** | 1.09 | 0.857 | 6.2 | 21 |

- **A class for wallets' questions** is as good as the rescues' queue, and a crowd of questions still gets only its share. A read runs between the same slices as before, so it is no staler.
- **Early offers** take a revived rescue from 3 to 7 s to 0.5 to 0.9 s. When a node has the header of a better branch, it offers the builders the records that the old branch has conflicted. A builder that refuses is sent them again at its new tip. Without a courier they take 1.0 to 1.5 s, against 2.1 to 4.6.

Such an offer goes on for up to five minutes, as every offer to builders on another branch does. At first nothing recalled it, so the early offers were held back. The cache now remembers each record's latest one, and recalls it when the record ends. `reorg` was slower in all three of these runs with early offers, but [later runs](#the-early-offers-by-themselves) did not bear that out.

## What failed

**A class for moving the pool to its new tip**, with the rescues' weight, in the commit "Answer wallets beside the chain's work, and foresee revived rescues". Preparing takes 0.2 to 0.3 s of CPU, and had an eighth of the main thread. With the class the switch took 3.2, 5.0 and 6.2 s, against 2.3, 5.5 and 6.2. The jobs before it then took longer, and the two worst runs of `reorg` had it. It was removed.

**Keeping a conflicted package at the builders** was not built. It would save the last round trip, but helps only a builder that once held the rescue, and dead packages would crowd the store of displaced ones.

**A build without LTO and with 16 code units is no stand-in.** With it and a main phase of 10 s, three runs of three overloaded the machine and failed their gates. One counted a wrong answer, whose kind was not kept.

## Where the rest goes

- **The machine has too few cores for a reorganization.** Undoing 100,000 transactions costs a builder 0.2 s of CPU to validate, 0.35 to 0.8 s to find what returns, and 0.2 to 0.3 s to prepare. With 48 nodes at once, that takes 2 to 6 s. In the run with 1.80 s, the measuring process itself stood still for 0.6 s.
- **Carried payments** take more of a builder's main thread than any other class in most slow moments.
- **The longest slices** are the switch, at 10 to 40 ms of CPU, and one of up to 110 ms in the chain's class. By the clock, the saved packages had the longest ones there.
- **A full block** takes its builder 0.25 s from the start of assembly: 0.04 s to hash and sign, 0.1 s to write, and 0.1 s to validate. All three are jobs, and no slice meanwhile took over 25 ms. The call's time before assembly was not traced.

## Against f7429a71

`ferro bench --hostile` ran alternately on 32 cores, without probes. 2398c24b has the questions' class and [the new retries](retries.md), and no early offers. Each cell is the worst class's p99 in seconds: by courier, without one, and by `sendrawtransaction`.

| Seed | Program | Without `revived` | `revived` | Gates | Wait for the host, s |
|---|---|---|---|---|--:|
| 9301 | f7429a71 | 4.86, 4.96, 6.00 | | 4 of 854 ordinary payments late | 506 |
| 9301 | 2398c24b | 0.58, 0.77, 0.95 | 2.36, 3.52, 3.87 | passed | 236 |
| 9302 | f7429a71 | 0.57, 0.60, 1.06 | | passed | 15 |
| 9302 | 2398c24b | 0.84, 1.16, 4.32 | 4.14, 2.88, 4.44 | **17 of 781 ordinary payments late** | 37 |
| 9303 | f7429a71 | 8.53, never, 9.50 | | 4 rescues and 34 payments late, 2 deadlines missed, tips disagreed | 116 |
| 9303 | 2398c24b | 0.37, 0.53, 0.71 | 2.85, 2.17, 2.59 | passed | 21 |

The host was too unsteady for these to show a gain. The new program's failure is not traced, and its logs were not kept. Its wait for the host was short, so that is no explanation. In that run `revived` also took 10 to 11.5 s from the order to reorganize.

## The early offers by themselves

5d1e863f ran alternately with the same code plus the early offers. All six runs passed their gates. The cells are as above.

| Seed | Early offers | `revived` | `reorg` | The slowest ordinary payment | Wait for the host, s |
|---|---|---|---|--:|--:|
| 9302 | no | 6.65, 5.33, 7.74 | 0.50, 0.63, 1.16 | 6.5 | 285 |
| 9302 | yes | 0.43, 0.73, 0.81 | 0.29, 0.28, 0.71 | 3.3 | 13 |
| 9304 | no | 2.83, 1.70, 3.62 | 0.67, 0.67, 1.72 | 8.3 | 134 |
| 9304 | yes | 0.55, 0.52, 0.56 | 0.32, 0.44, 1.03 | 4.6 | 14 |
| 9305 | no | 4.95, 2.76, 5.39 | 0.56, 0.52, 0.67 | 4.7 | 29 |
| 9305 | yes | 0.51, 1.08, 2.85 | 0.49, 0.76, 1.34 | 8.2 | 11 |

The runs with early offers happened to have the quieter host. The pair of 9305 was about equal, and `revived` by courier was still ten times quicker.

## With the feed

0d10f0f6 has the early offers, [the first feed](feed.md) and the cheaper admission, but no fresh compiler profile. It had one probe, which named the builders that lacked a payment after 3 s.

| Seed | Program | Without `revived` | `revived` | A relay's µs; MiB | Gates | Wait for the host, s |
|---|---|---|---|---|---|--:|
| 9311 | f7429a71 | 1.33, 1.34, 1.46 | | 97; 314 | passed | 170 |
| 9311 | 0d10f0f6 | 0.36, 0.45, 1.07 | 0.53, 0.73, 0.53 | 101; 394 | passed | 6 |
| 9312 | f7429a71 | 0.59, 0.72, 0.74 | | 97; 350 | the node with one peer was still on the old branch at the end | 19 |
| 9312 | 0d10f0f6 | 0.87, 0.85, 1.06 | 0.70, 1.22, 0.96 | 99; 389 | passed | 218 |
| 9313 | f7429a71 | 0.86, 1.40, 1.16 | | 95; 393 | passed | 75 |
| 9313 | 0d10f0f6 | 1.33, 1.30, 6.15 | 7.75, 1.65, 2.21 | 96; 367 | **1 of 792 ordinary payments took 11.2 s** | 71 |

The p99 follows the wait for the host more than the program, so these show neither a gain nor a loss. **The feed saves no CPU in this benchmark**, whose relays all serve wallets and are attacked.

## With the feed's attackers

bbafc12a adds a fresh profile, the feed's fixes and [the rules for full builders](full-builders.md). Its benchmark has five more attacks and cold coins, which f7429a71's lacks.

| Seed | Program | Without `revived` | `revived` | A relay's µs; MiB | Gates | Wait for the host, s |
|---|---|---|---|---|---|--:|
| 9321 | f7429a71 | 10.8, 8.92, 10.9 | | 101; 406 | 2 rescues and 75 payments late | 753 |
| 9321 | bbafc12a | 1.74, 9.93, never | 1.40, 1.40, 2.83 | 91; 365 | **4 rescues and 16 payments late** | 547 |
| 9322 | f7429a71 | 0.90, 0.80, 1.16 | | 99; 370 | passed | 116 |
| 9322 | bbafc12a | 0.33, 0.46, 0.70 | 0.44, 1.40, 1.27 | 95; 388 | passed | 2 |
| 9323 | f7429a71 | 0.54, 0.53, 0.70 | | 98; 368 | passed | 14 |
| 9323 | bbafc12a | 0.62, 0.66, 3.16 | 0.44, 0.80, 5.22 | 94; 391 | passed | 48 |

Both failed while the cores waited for their host for 9 to 13 minutes in all. That does not explain a rescue by `sendrawtransaction` that never arrived, during the reorganization. **It is not traced**, and that run's logs were not kept. None of the four late rescues went by courier.

## Where the late payments come from

`lab/tools/slowest` lists a run's slowest payments beside the moves of the tip. In 11 of the 12 runs on seeds 9302 to 9313 the slowest was due while the two branches were made or switched, and in each of them the node had replied within a second. f7429a71 has the same tail, at up to 5.6 s.

In two probed runs, every payment that took over 3 s was lacking at the flooded builder, and all but one only there. In the run that failed, most were lacking at two or three builders, the jammed one first. So the tail is at builders that switch branches while they are attacked, on a machine whose 48 nodes all switch at once. We did not find out whether such a builder had yet to read the payment, or had dropped it. The 17 late payments of seed 9302 did not come back in two runs of that seed.

## At cee50de8

Each version ran its own `ferro bench --hostile`, alternately on 32 cores, in release builds with their profiles. f7429a71's has five attacks fewer, warm coins and no `revived`. Each cell is a p99 in seconds: by courier, without one, and by `sendrawtransaction`.

| Seed | Program | `reorg` | `revived` | The worst other class | Gates | Wait for the host, s |
|---|---|---|---|---|---|--:|
| 9331 | f7429a71 | 0.83, 0.83, 1.73 | | 0.63, 0.75, 0.82 | 3 of 723 ordinary payments late | 100 |
| 9331 | cee50de8 | **1.21, 1.34, 3.04** | 0.94, 1.22, 0.94 | 0.30, 0.39, 0.46 | passed | 56 |
| 9332 | f7429a71 | 0.51, 0.47, 0.83 | | 0.46, 0.56, 0.44 | passed | 113 |
| 9332 | cee50de8 | 0.41, 0.43, 0.78 | 0.49, 1.10, 0.83 | 0.25, 0.31, 0.41 | passed | 30 |
| 9333 | f7429a71 | 0.78, 0.69, 1.01 | | 0.29, 1.35, 0.96 | passed | 126 |
| 9333 | cee50de8 | 0.48, 0.42, 0.90 | 0.44, 0.80, 0.67 | 0.23, 0.30, 0.44 | passed | 31 |

**No run met 0.35 s by courier, and the worst run of the six is the new program's.** Away from the reorganization it met all three goals in each run. But the release waited two to four times as long for the host, so these runs do not prove a gain.
The rescues of [4.7 to 5.4 s at d86ee3c7](herds-passed-on.md#on-one-machine) did not come back on these seeds. They are still not traced.

`reorg` has so few rescues that its p99 is its slowest. These are its stages by courier. Each is a p99 by itself, so they do not add up.

| Seeds 9331 to 9333, s | f7429a71 | cee50de8 |
|---|---|---|
| Acknowledged | 0.12, 0.18, 0.07 | **0.64**, 0.17, **0.34** |
| At the first builder | 0.16, 0.21, 0.15 | 0.69, 0.19, 0.38 |
| At 95% of them | 0.83, 0.51, 0.78 | 1.21, 0.41, 0.48 |
| The last poll | 0.54, 0.30, 0.61 | 0.73, 0.26, 0.09 |
| The median at 95% | 0.32, 0.21, 0.21 | 0.20, 0.18, 0.19 |
| Acknowledged, by `sendrawtransaction` | 0.30, 0.37, 0.24 | **0.90**, 0.37, **0.66** |

- **The wallet's own node now takes 40 to 70% of the time**, against 10 to 35% in the release. It had the quieter host, so that looks like a loss. Cold coins may add to it. We did not trace whether the wait is in intake, verifying or saving.
- The first builder follows within 0.06 s, so the courier adds little.
- In two runs the last poll took 0.26 and 0.73 s. A builder was slow to answer, or the measuring process to read, and the rescue may have been there meanwhile.
- The slowest ordinary payments took 6.2, 4.4 and 4.1 s, against 11.2, 2.5 and 4.4. The new program's were due 2 s or less after the first node switched branches, and the last node switched 6 to 12 s after the first. `lab/tools/slowest` did not show when the slowest rescues were due.

| The mean node, over the three runs | f7429a71 | cee50de8 |
|---|---|---|
| A relay's CPU for a transaction, µs | 91 to 99 | 87 to 91 |
| Its peak, MiB | 355 to 394 | 361 to 378 |
| Bytes that it read for each byte, attacks included | 4.0 to 4.8 | 6.2 to 6.3 |
| A builder's CPU, µs | 172 to 185 | 181 to 196 |
| Its peak, MiB | 649 to 684 | 651 to 672 |
| Its bytes for each byte | 6.6 to 7.8 | 12.0 to 13.1 |

One ordinary call to cee50de8 got no answer in the first run. That is not traced, and the logs were not kept.

## Where a wallet's node spends the time

Probes logged every step of 10 ms or more, each slow write and each slow call. Only five cores were free, so these are 12 nodes and not the benchmark, with one run each.

    ferro bench --hostile --nodes 12 --builders 4 --seconds 4 --rate 2000 --scale 40 --seed 9401

| Run | Acknowledged in `reorg`, p50 and p99: by courier; by `sendrawtransaction`, s | Gates |
|---|---|---|
| Few attacks, 1,000 tx/s, full scale | 0.006, 0.023; 0.010, 0.024 | passed |
| As above. A relay's loop had 0.15 core | 0.038, 0.076; **0.71, 2.66** | **16 rescues and 388 payments late** |
| The same, with wallets' payments in the payments' class | 0.022, 0.083; 0.059, 0.29 | **1 of 368 payments late** |

- **No long step holds a package up at its wallet's node.** The longest took 21 ms of CPU in the first run, and 77 in the second. A builder's took 124 and 85, both in gossip's class.
- **In the first run, the one slow call waited for the disk.** The syncs of three nodes ended in the same millisecond, after 126 to 130 ms, while the fork's blocks were coming. We did not show that this is the 0.64 s, nor why the release would wait less.
- **A wallet's payments starved in gossip's class.** A full loop gave them a third of 12 parts in 236, which was 4 to 14 ms a second. They now share the 64 parts of the carried payments. Strangers' calls stay with gossip. The release had the same class, so this is no regression.
  The third run also had other changes, and a shorter reorganization of 22,000 transactions against 39,000. So the table overstates that gain.
- **The slow rescues by `sendrawtransaction` came back in the third run**, at up to 6.6 s. Its twelve slowest payments were from two relays, were acknowledged within 0.4 s, and took 6.7 to 11.6 s while the branches were made. That fits the fallback to the courier at 6 s. Which builder lacked them is not traced.

## What is left

- No run has met the goal of 0.35 s with `revived` counted.
- Three runs of 15 with the new retries had late ordinary payments. Another should log a carried payment's way through a switching builder's queues.
- From the order to reorganize, a revived rescue still takes 3 to 8 s. Nearly all of that is the builders' own switch.
