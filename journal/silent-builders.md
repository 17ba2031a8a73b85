# A silent builder is sent less

*[One schedule](retries.md) has since replaced changes 3 and 6 to 10.*

**The problem.** A builder whose network had filled [stayed down](bugs/slow-builders-do-not-recover.md) after the cause had gone, and others followed. Each node's retries were within its budgets, but those are far above what a quiet node sends.

[`stress_model.py`](../tests/outside/models/stress_model.py) shows it with 3 builders and 40 relays under a steady load. Each builder gets 1.5 times the packets that it needs, with a queue of 2 s. For 15 s one gets half of what it needs.

    unshare -n python3 tests/outside/models/stress_model.py --relays 40 --queue 2 --room 1.5 --narrow 3 --fault squeeze:15

## What changed

1. **Dials.** A dial uses one socket. The time for its handshake begins when that has connected. After an unanswered dial a courier rests for up to 6 s, which no new parcel cuts short. A refused dial brings no rest, and a builder that is heard again ends it, so a restarted builder has its links as soon as before.
2. **TCP.** The limit on its wait before resending follows the round trip, from 1 to 5 s. At a fixed second, all that stood in a queue of 4 s was sent four times.
3. **Carriers.** The parcels that are on their way when a builder falls silent are followed up as before, so a carrier that drops them costs no more. After that one is, at doubling waits. Every rescue keeps one blind retry.
4. **Replacements.** A link whose last answer was slow may be silent for twice that long before another is dialled.
5. **Signatures.** A copy of a package that is being verified waits for that check. It must have the same witnesses, so no forgery holds it up. Packages of over 32 signatures are not covered.
6. **Old parcels.** Of those that a builder has answered for, only one is sent as a probe.
7. **Slow is not split.** A node learns how slow the builders are from the answers that it has not followed up. While they are slow, it takes 7 s of silence before every payment goes to each builder separately. A rescue goes round a slow link at once only while carriers are quicker.

## Results

One run each, on five cores that were also compiling. The first is a release build, and the others are debug builds.

| Changes | Late, of those sent from 30 s after the fault | The builder's queue | The other builder's |
|---|--:|---|---|
| None | 63 of 89 | full, and no link left | full |
| 1 to 3 | 0 | half drained after 60 s | empty |
| 1 to 5 | 0 | full | full |
| 1 to 6 | 0 | full | full |
| 1 to 7 | 0 | empty after 40 s | empty |

The second row was luck: the limit is set from five calm seconds, and varies by a tenth. We then guessed at replacements and at old parcels, and neither drained the queues.
Counting the builder's messages by kind showed the rest. Nodes had taken slow builders for a split, and sent each payment to all of them. That undid the batches in which builders pass payments on.
The changes were not measured one by one.

In a second run with all of them, nothing was late and the queue was empty after 25 s. A builder with twice its need that was killed for 3 s had all its links within 6 s.

## Costs

These are by reasoning.

- A dial notices the end of a partition within a second, where it took 0.4 s. On Linux before 6.5 that can be two seconds. A courier may also be resting, until it hears the builder by gossip.
- After a slow answer, a cut link is replaced after up to 5 s, and not 1 s. Carriers still take the rescue after 0.8 to 3 s.
- A link that is written to costs one more system call, at most twice a second.

## More runs of real nodes

These are of the release build of 6cbef27b, before the changes below. The six with 40 relays ran side by side on four cores. 200 relays were the most that we tried.

| `stress_model.py --queue 2` | Late, of those sent from 30 s after the fault | The queues had drained after |
|---|---|---|
| `--relays 40 --room 2 --fault pause:10` | 0 of 112, 121 and 97 | under 15 s |
| `--relays 40 --room 1.5 --narrow 3 --fault squeeze:15` | 0 of 96, 97 and 76 | **not in 60 s** twice, and 40 s |
| `--relays 200 --room 2 --fault pause:10` | 0 of 509 | about 35 s |

## In the simulator

A host can now have [a line](../lab/sim/src/engine/host/line.rs) that passes only so many packets, and drops what its queue cannot hold. Acknowledgements, resent packets, dials and hang-ups all count. It has no congestion window until a loss.
In `ferro sim squeeze --seconds 10 --tx-per-s 10`, every builder has twice its need, and a tenth have half for 15 s.

For 5c6418f6 we put the line into a checkout of that commit, and gave it that transport's rules: a new socket every 400 ms, 5 s for a whole dial, and at most 1 s before a packet is sent again.

| The nodes | Size | Late, from 30 s after the squeeze | Builders that end with a queue of over a second |
|---|--:|---|---|
| 5c6418f6, seeds 1 to 3 | 60 | 236 of 245, 192 of 224, 177 of 207 | 10, 10 and 8 of 10 |
| Changes 1 to 7 | 60 | 2 of 242 | 10 |
| And 8 to 10 | 60 | 5 of 243 | 1 |
| And 11, seeds 1 to 3 | 60 | 0 | 0 |
| The same | 1,000 | 0 of 222 | 2 of 40 |

So the first seven changes had not ended the overload. Counting messages by kind showed that rescues' retries and hurried gossip each added more than all the calm traffic. A courier's link now *lags* while its answers come, but take over 0.7 s.

8. **A rescue's first retry** waits up to 5 s for a builder that lags, if carriers were no quicker the last time.
9. **A payment** that most builders have signed for is not copied to one that lags.
10. **A node's gossip** does not hurry for builders that lag.
11. **A builder's gossip** does not hurry while most of its proven peers deliver late. We first required all peers, and it still hurried.

By reasoning, 8 can cost a rescue four seconds if a lagging link is then cut. Those builds audited pools a fortieth as often, to save time, and lacked two later changes to delivery.

## At 12,000 nodes

`ferro sim squeeze --nodes 12000 --seconds 10 --tx-per-s 10` passed at 063c7cb4, in 110 minutes of CPU and 11 GiB. None of 224 packages was late, the slowest took 0.21 s, and no builder ended with a queue.
A squeezed builder dropped 80,097 packets. It was then offered 11,888 a second, against 7,032 before.

[Three later changes](bugs/squeezed-builder-recovers-slowly.md) cured a small network's slow recovery. The large run was not repeated with them.
