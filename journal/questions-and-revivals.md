# Questions get a class, and revived rescues leave early

**The questions' class is in force, and the early offers are not.** To have those, revert what the commit "Hold back the questions' class and the early offers" did to `node/following.rs` and to `saved`. [What is left](#what-is-left) comes first.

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

Such an offer goes on for up to five minutes, as every offer to builders on another branch does, and an abandonment does not recall it. `reorg` was slower in all three runs with early offers. Those also had the busier hosts, and there were only 24 offers, so that needs more runs.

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

## What is left

- Make an abandonment recall an early offer.
- Run the simulator's tests to their end with the early offers. Eight of 23 passed, and 14 had not finished. `a_group_answers_as_one_node_while_its_members_fail` failed, as it did without the changes. The tests of `node`, `saved`, `relay`, `transport` and `daemon` passed.
- Trace the late payments of seed 9302. No run has met the goal of 0.35 s with `revived` counted, and a switch of 20,000 transactions has not been timed.
