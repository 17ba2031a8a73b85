# A silent builder is sent less

**The problem.** A builder whose network had filled [stayed down](bugs/slow-builders-do-not-recover.md) after the cause had gone, and others followed. Each node's retries were within its budgets, but those are far above what a quiet node sends.

[`stress_model.py`](../tests/outside/bugs/stress_model.py) shows it with 3 builders and 40 relays under a steady load. Each builder gets 1.5 times the packets that it needs, with a queue of 2 s. For 15 s one gets half of what it needs.

    unshare -n python3 tests/outside/bugs/stress_model.py --relays 40 --queue 2 --room 1.5 --narrow 3 --fault squeeze:15

## What changed

1. **Dials.** A dial uses one socket. The time for its handshake begins when that has connected. After an unanswered dial a courier rests for up to 6 s, which no new parcel cuts short. A refused dial brings no rest, and a builder that is heard again ends it, so a restarted builder has its links as soon as before.
2. **TCP.** The limit on its wait before resending follows the round trip, from 1 to 5 s. At a fixed second, all that stood in a queue of 4 s was sent four times.
3. **Carriers.** The parcels that are on their way when a builder falls silent are followed up as before, so a carrier that drops them costs no more. [After that](../crates/delivery/src/sender/silences.rs) one is, at doubling waits. Every rescue keeps one blind retry.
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

## What is left

The simulator has no limit on packets, so it cannot show this at 12,000 nodes. Questions for an overdue heartbeat, and each round's questions about all open parcels, still add to a slow builder's load.
