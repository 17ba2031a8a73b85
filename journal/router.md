# The router

## The problem

A gateway that copied records among independent nodes had eight open wrong answers. With [one log](one-log.md) it has only to find the leader. What is left to decide
is what a wallet may be told when the leader does not answer, and how a rescue leaves meanwhile.

## Decisions

| Question | Chosen | What else was considered |
|---|---|---|
| Who forwards to the leader? | The gateway. A member that does not lead answers -28. | Members could forward over their links. That needs a second encoding of every call and verdict, and a wallet would still need several addresses. |
| How does it learn the leader? | It asks each member every 50 ms, and every 10 ms during an election. It reads typed fields. | A stream of changes would be 10 ms quicker, and would need a heartbeat of its own. |
| How is a lone node served? | The monitor rewrites its answer into that of a group of one, whose log begins anew at each start. | A branch for it in each of leader, health, copies and events. |
| What does a pinned wallet hear without a leader? | -28, with the members' lowest quote as `data.refusal`. | The refusal itself, which would also reach clients that drop `data`, as python-bitcoinlib's `call` does. But a member that lacks a committed change may refuse wrongly. |
| How long does a lone parent wait? | Until a member has refused it for its fee, while the leader owes the monitor an answer. | Until the election, as at first. Its child then left 0.3 s late. |
| When is a block unknown while a member is down? | If a majority says so, and has the end of every branch that the member had. | Never, as at first. Or on a majority's word alone, which denies a stale block that a client was shown. |
| May a retry raise `after`? | Only on a void, and never if an earlier try may have landed and a later entry would have ended it. | The first design raised it at every try. A package that was saved, abandoned by another client and retried would then take effect twice. Never raising it would strand a bump behind its own adopted predecessor. |
| When is a call parked? | A lone rescue after 100 ms. Payments and batches only once the leader has given nobody a verdict for 100 ms. | Parking all that waits for 100 ms triples the load just when the leader has a queue. That was reasoned, and not measured. |
| Is a refusal -20 once parking has begun? | Only if a member has parked the call, or has not answered. | Always is simpler, but any slow refusal would become a doubt. |
| When does it give up? | After a second without a verdict, unless a leader that answers has the call. That leader gives up on a commit by itself. | A fixed second would turn overload into errors. |

## What failed

- **A batch of 30 MB got -20 for all of its 38 calls**, with no fault: it went to the leader whole, and took over a second. Calls now go a megabyte at a time, and five such batches were then acknowledged whole at the default patience.
- **The example wallets hung behind a group without a leader**, once their test had a group. They sent a refused package again for ever, since -28 tells nothing. That led to `data.refusal`.
- **Five wrong answers came with the deletion, or were found by it.** A lone node's pool was read before its records were back. A stranger that alone answered was believed. A builder's refusal was told after the ending.
  An event was told twice by a member that had briefly not been heard. And a bump's events were lost while only a deposed leader seemed to be in step.
- **A member without a leader listed its old records** with no warning. That is -28 now, unless the caller asks to be told that they may be incomplete, as a backup does.
- **Statuses took 1.7 s and were unsure, for six seconds after an election.** The first guess was that parked payments had flooded the members, but their counts were back at zero within a second.
  The new leader had just restarted, and every read waited until its pool had been offered 150,000 records. Now only reads of the pool do.

## Measured

    ferro faults --gateway --dir DIR --nodes 5 --builders 2 --group 3 --block-interval 20 --rate 3000 --channels 100000 --seconds 60 \
        --silence-ms 3000 --gap-ms 2000 --at-once 1 --mishaps 0 --kinds kill,pause,empty-disk,old-disk --untimed --seed S

For 070efa2, `--program` takes the place of `--group`. The two ran alternately, as release builds without a renewed profile. Five nodes, two gateways and the load shared four cores, and needed most of them,
on a machine at a load of 40 to 85. So the times say how the two compare under overload, and little of either on machines of their own. The old design also met fewer faults, since each waits for the last refill.

| Seeds 111, 112 and 113 | 070efa2 | A group. Only the last run had the cure for statuses |
|---|---|---|
| Faults met | 3, 2, 7 | 13, 10, 12 |
| Abandonments with no clear answer, % | 14, 20, 36 | 0.16, 0.03, 0 |
| Abandonments with -20 and `committed`, % | | 65, 54, 60 |
| Submissions with -20, % | 1.5, 0.4, 1.9 | 0.5, 0.4, 0.6 |
| Submissions with -28, % | 1.5, 1.9, 1.7 | 0, 0, 0 |
| Statuses that were unsure or -28, % | 30, 11, 37 | 0.9, 2.2, 0 |
| A rescue's p99 to the builders, s | 0.26, 0.16, 1.02 | 0.26, 0.26, 0.25 |
| The wallets' acknowledgements, p99, s | 1.6, 2.1, 2.1 | 0.60, 0.48, 0.41 |
| Those of the 3,000 tx/s, from when each was due, p99, s | 14, 11, 11 | 2.6, 2.5, 1.6 |
| Channels whose answers fit no order, of 100,000 | 1, 0, 0 | 0, 0, 0 |

An earlier run of a group, at a load of 140 and beside a build, had 0.31 s for rescues and 1.6 s for the wallets' acknowledgements.

The wallets' calls are timed with the whole batch that they were in.

`ferro bench-saved --group` saved 6,900 packages a second through a gateway, twice, against a goal of 20,000. Its five processes and its client shared those four cores. Each package cost 121 µs of CPU at the leader, 94 at each follower,
62 at the gateway and 48 at the builder. So four cores cannot pass 9,500, and 20,000 would take 2.4 cores at the leader alone. On 14 cores of a quiet machine, one run at a2f9858 saved 14,900 a second, at 102 µs each at the leader, and refilled 900,000 records in 7.3 s.

### Batches

On 32 busy cores, without link-time optimization, and one run each:

| Build | Packages | Load | A second | µs at the leader |
|---|--:|--:|--:|--:|
| With the recorded profile | 400,000 | 39 | 5,500 | 162 |
| Without it | 200,000 | 34 | 17,800 | 77 |
| Without it | 900,000 | 54 | 7,500 | 131 |

The first build also lacked optimization across the parts of a crate, so it overstates what the profile costs.

The leader's main thread is the limit, and its profile is flat: a quarter judges calls, a sixth applies entries, and a tenth each gossips and looks at records. Two causes outside it were found. Neither's gain has been measured alone.

- **A healthy group had its batches parked.** Four of 250 can take over 100 ms. The followers then judged them too, and handed them to the leader again, which slowed the commits further. A batch now waits 100 ms more for each 64 calls.
- **The build's profile had no group and no gateway in it**, and code that is never reached is compiled for size. `tools/record-profile` now records them.

### After an election

The leader was paused twelve times under 3,000 tx/s, with a rescue sent at that moment, which is the worst. The machine's load was 150 to 200.

| s | Election, median | Acknowledged, median | The slowest |
|---|--:|--:|--:|
| Before, twice | 0.33, 0.34 | 0.45, 0.43 | 0.50, 0.76 |
| After | 0.33 | 0.36 | 0.39 |

The monitor asked every 10 ms only once the old leader counted as down, which a paused one does after a second. And every call gave that leader 25 ms more, in case it had handed over. Now only payments do, which also puts rescues first.

### With a renewed profile, and cores enough

Release builds of 214f1368, beside a run of the tests. The fault runs had ten cores, and the batches 14. They were not alternated with 070efa2.

| | Goal | Three runs |
|---|--:|---|
| Seeds 9311 to 9313: abandonments with no clear answer, % | 1 | 0.02, 0.06, 0.02 |
| Abandonments with -20 and `committed`, % | | 33, 49, 37 |
| Submissions with -20, %. None got -28 | | 0.10, 0.05, 0.08 |
| A rescue's p99 to the builders, s | 0.3 | 0.12, 0.14, 0.10 |
| The wallets' acknowledgements, p99, s | 0.45 | 0.16, 0.32, 0.29 |
| Those of the 3,000 tx/s, from when each was due, p99, s | | 0.24, 0.25, 0.66 |
| Seeds 9321 to 9323: packages saved a second, of 900,000 | 20,000 | **14,962, 16,430, 14,542** |
| µs of CPU for each at the leader | | 109, 100, 106 |

**The rate of batches is missed.** We had expected the profile to close the gap, and it gained nothing that shows. The leader judges, applies, pools and sends each package on one thread, which would have to do all that in 50 µs.
No one part is over a quarter of its time, so the next step is to move whole parts off that thread.

## What is left

- The rate of batches.
- The leader judges a package twice, which is 3% of its time. The gateway spends 60% of its own on events, even if nobody listens.
