# Black-box checks

Black-box checks, made apart from the code, were each given one part, the promises and the known bugs. A find had to show on unchanged programs, repeat, and pass with its trigger left out.
Each find has its page in [bugs](../bugs/README.md). Their scripts and checkers were their own, and are not in this repository.

## At bce0f29, a release build

| Part | What was run | Finds |
|---|---|--:|
| Clients' records against the promises | [A pass of the saved check](promises.md), with 283 faults. And 29 runs against a model of §4, with 1,457 faults and 308,432 calls: 17 were clean, and two of the others were probably the checker's mistakes. | 3 |
| The core | 51 random runs, with 41,000 submissions, 1,678 reorganizations, 1,965 kills or stops and 2,350 cuts. Four runs of racing clients, with 190,000 calls. | 6 |
| Clients and connectors | Five runs through a gateway, with 388,290 requests and 125 faults. 34,601 fuzzed calls. | 10 |
| The operator's tools | 30 histories of backups and upgrades, 133 runs with a damaged chain, 125 with failing writes and power cuts, 30 with full or read-only disks, and 114 salvages. | 10 |

The random runs lost nothing that was acknowledged, but for seven of the salvages. In seven of the 29 runs a node exited on a disk that was damaged or could not be read, which breaks R5.

These were seen and not traced: one wrong `gettxout` through a gateway in 82,172 requests, three runs with gaps in the events of pruned relays, which had probably restarted themselves,
and four runs of mixed versions in which `holding` left out old builders for a confirmed package.

## On the fixes, in test builds

| Commit | Part | Finds | Of those, made by a fix |
|---|---|--:|--:|
| 4db9b62 | Backups, restores and refills | 8 | 3 |
| 4db9b62 | The gateway's reads and events | 5 | 2 |
| 9771582 | Salvage, the reserve and the dating of rungs | 5 | 3 |
| 9771582 | Large families, gossip and `addnode` | 4 | 1 |
| 9771582 | The gateway's writes, and marked records | 5 | 3 |
| 9d8c0a1 | The courier and large blocks | 3 | 2 |
| f599fc5 | The gateway's holds, uploads and events | 4 | 3 |
| f599fc5 | Starting again after damage, and salvage | 5 | 3 |
| 1149dad, a release build | The last mends, and undone chains | 2 | 1 |

Four changes were undone for what these found: [the dating of rungs by a common time](../bugs/ladder-misdates-a-block-it-cannot-check.md), [a larger budget for the fallback](../bugs/rush-under-attack-makes-payments-late.md),
[reading uploads while they wait](../bugs/trickled-uploads-hold-up-a-large-rescue.md), and [starting again after damage](../bugs/damaged-chain-ends-the-process.md).

## At 96c7375, a release build

| Part | What was run | Finds |
|---|---|--:|
| The core, and clients' records against the promises | [A pass of the saved check](promises.md), with 278 faults. 16 runs with a second checker, with 555 faults and 73,373 acknowledgements. Five runs of racing clients, with 520,000 calls. | 4 |
| Clients and connectors | Six runs through two gateways, with 244 faults and 248,000 calls. Three of forks, with 77,000 statuses. 12,000 fuzzed calls. | 6 |
| The operator's tools | 98 histories with 1,409 wipes, rollbacks, restores, salvages and upgrades. 79 cold starts, 150 of `net up`, and an upgrade of 60,000 records with 14 kills. | 6 |

The random runs lost nothing that was acknowledged, but for one that met the documented limit of a backup by 33d1d67. Two finds lose data, and both are fixed: [files deleted under a node](../bugs/emptied-saved-goes-on-acknowledging.md),
and [events that the Lightning example dropped](../bugs/ldk-example-drops-events-after-an-error.md).

Six more checks and model reviews then took the fixes, for 5 to 25 minutes each. They found two new bugs that fixes had made, both mended: [a full disk stopped acknowledgements](../bugs/full-disk-of-the-first-judge-stops-acknowledgements.md),
and [a read of a block waited without end](../bugs/gateway-denies-a-block-that-one-node-has.md). They also found gaps in five fixes, and costs that the pages had understated. Those pages say so.
The last of them ran the closing pass, which found [one more](../bugs/template-waits-behind-block-searches.md). **So no round of black-box checks has yet come back with nothing.**

The loaded run through a gateway **failed** in two of three tries with those fixes, and in two of two at 96c7375, on four busy cores. Each time five to seven ordinary calls got -20 or -28, and every promise of the gateway held. That was not traced.

## Tests that were eased

A model review, made apart from them, went through the changes to the judges since 3af3606. None of `lab/check` changed between bce0f29 and 96c7375.

| What had changed | As strict? | What was done |
|---|---|---|
| CI runs `hosts_play_the_hostile_benchmark_between_them` alone. | Its assertions are the same, but it has more CPU. | It stays alone. [Its failures](#the-hostile-benchmarks-test-on-busy-cores) were traced. |
| `gateway/unseen` is in `tools/expected-failures`, where it was not at 33d1d67. | No. It is the expected failure of [an open bug](../bugs/unseen-package-stays-open.md), but it took in more. | A wrong status counts under it only if that very record is still open at the end. Calls over 50 s apart no longer do, nor does a node that was seen to have the package before its abandonment. Three tests fail without that. |
| `reorg` undoes its blocks 0.5 s later. | No. | `tools/storms` plays `sudden-reorg` too, which has the old timing. |
| The simulator holds calls, and nothing judged one that was never answered. | No. | A call without a reply for 10 s fails any scenario, and no run ends while one is open. A pause renews the hold only once, as in the daemon. Neither has a timer for held calls: both rely on the node's. |
| The bait of `withhold` alone could catch a planted `patience`. | No. | The workload's own packages must be late again. They were with each of seeds 1 to 60, but with two only once: it is still a race. |
| A builder may tell 32 links of an ending, where its test allowed 16. | No, but 16 was [a bug](../bugs/large-circle-misses-an-ending.md). | It stays. The test now also demands that the stranger is charged for each link. |
| `rescues/outrun` also needs that builder to have been out of reach. Three excuses for ladders are gone. | Stricter. | |
| A block is dated to the millisecond, and not by the end of its second. | It proves more blocks to be older than a rung, and rightly. It trusts the header, as before. | |
| A status may not be of a superseded record. An event must come after its cause. A record that no call can have saved must be nowhere. Reads and backups are judged. | Stricter. | |
| Stamps allow for wrong clocks, and children have shapes. | The same in the runs that there were. | |
| `scarcity.rs` demands no violation as well as nothing late, with three more seeds, and has three more open bugs. | Stricter. | |

The new judge of hangs first gave an order for a block 10 s too. Seed 446 of `faults` failed that by 0.8 s, at a builder that had just woken. A builder is meant to wait then, so an order has 70 s.

Another model review then went through every change to a test or a judge since 96c7375, and found none eased. One new test was loosened for a few minutes, and a third review had it made strict again.

A last model review went through all of `lab` since 33d1d67. No seed or numeric limit had changed, but these had not been listed here. Each stays.

| What had changed | As strict? |
|---|---|
| `ferro net merge` drops a late tip that is higher than the node's last counted one, if its counted ancestor is not. It used to report a step down. | No: it is a new excuse. It looks right, since the node never showed that ancestor, and a test keeps the real steps down. |
| Error -20 passes if the call overlaps that node's full disk. | No, but it is narrow and sound. |
| `thrift` allows a rung for a block that replaced a lost one after a restart. | No, but `climbs` demands that rung. |
| A block that is older than a ladder costs it nothing, and a header's date is proof of that. One assertion was reversed. | No, but it fits the specification of 33d1d67. The observer decodes dates with the node's own code, so a bug that backdated them would excuse itself. |
| The attack that splits pools delays its blockers after a lost race. | It is [a change of workload](../attacking-again.md). |

## The hostile benchmark's test on busy cores

Its commands ran with test builds, and with a busy loop on each core. Compilers shared those cores as well.

| Cores | Runs | Result |
|--:|--:|---|
| 2 | 4 | Two passed. One **failed** with no `one-peer` rescue in 15 s, and one with no reorganization |
| 16 | 2 | Both passed |

**`one-peer`** is the system's, on too little CPU. On two cores the main loop of the lone node's relay got 0.01 to 0.04 of a core, and waited for one 95% of the time or more. It left inbound links unread for seconds, and closed them as silent.
In a run that just passed, the lone node then dialled a peer that answered nothing, and its rescues took 9 s. The run that failed had no trace, so that it had the same cause is inferred. This is [starved-relay-drops-an-unread-peer](../bugs/starved-relay-drops-an-unread-peer.md).
So the test does assert a speed, and two cores are too few for its 11 nodes and 20 attackers.

**The reorganization** was the test's. The old branch took so long that it raced the closing block of the ordinary traffic, and won. The reorganizer ruled it out, and fell back on that block. Its own next one was then invalid.
It now rules out every block at that height.

## Leads that nobody has followed

- With 200 clients that send large batches of reads, a gateway answered -28 to between 28% and 71% of its share, and four replies were not JSON.
- A bump that is stamped below its ladder would defeat the order of a transfer between older nodes.
- Two salvages of 60 lost four records that looked intact. They may have been deleted copies.
- Once, a builder stayed at height 0 for 4 s beside a named relay at 5, and `assumeready` then undid those blocks. It did not repeat in 20 tries.
- Once, a `submitblock` of 36 MB broke its connection at a gateway, and worked at the builder.
- One batch of 200 bumps got 21 errors -20 on starved cores, with no fault.
- The Lightning example funded two channels from one coin, and may never send a refused cooperative close again.
- A page of the reserve that stays bad may keep new slots from being written.
- Pushes and reminders go by a payment's feerate at the time of saving, as [its watch did](../bugs/payment-keeps-its-old-feerate.md).
- The units were not run under systemd, and nothing ran on NFS, btrfs or XFS.
