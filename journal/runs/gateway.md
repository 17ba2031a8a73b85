# The wide test of the gateway

[Testing](../../docs/testing.md#the-gateway) says what it does and judges. These runs were real, two or three at a time on four cores of a machine with a load of 50 to 130.
33d1d67 was a release build, and the others were test builds. Each run is 60 s of this, with odd seeds on five nodes (`--nodes 6 --fronted 5 --copies 3`) and even ones on three (`--nodes 4`):

    ferro faults --gateway --dir DIR --builders 1 --block-interval 0 --rate 0 --silence-ms 1500 --wide --seed SEED

## At 33d1d67

With `--program`. The figures count what was broken.

| Seed | Nodes | Parts | Result |
|--:|--:|---|---|
| 1 | 5 | all | **Failed** ten promises: 77 acknowledged records were missing on some node, 18 ended ones were open, 3 waits for a refill and 12 backups or restores failed, and 9 reads were wrong |
| 2 | 5 | all | **Failed** eleven, with 81, 6, 3, 6 and 12 of those |
| 3 | 3 | `stale-node,reads,reorgs`, 4 wallets, no mishaps, 40 s | Passed. One answer from a far node is enough to move that gateway on, and here there were many |
| 4 | 3 | `clocks,lone-children,backups` | **Failed**: 4 ended records were open, and 4 statuses wrong |
| 5 | 3 | `stale-node,reads`, no wallets, mishaps or other faults, 30 s | **Failed**: 96 of 437 reads were stale |

## Since

| Code | Seeds | Result |
|---|---|---|
| 3af3606 | 1, for 40 s with 16 wallets | Passed |
| About fa5781c, before [gateways passed on ticks](../bugs/bump-misses-a-package-in-doubt.md) | 8101 to 8108 | 8101, 8102, 8104, 8107 and 8108 **failed** with `gateway/unseen`, once or twice each |
| 2ec1c38 | 8201 to 8220 | 19 passed. 8217 **failed** with `gateway/events`: [a gap was told late](../bugs/gateway-is-silent-in-a-long-gap.md) |
| 9b2e8f0, with that fixed | 8217, and 8301 to 8320 | 20 passed. 8320 **failed** with `gateway/kept`: the package was on all nodes, but [its stamp had fallen](../bugs/repeat-lowers-a-stamp.md) |
| 2870b0b, with that fixed too | 8320, and 8401 to 8404 | Passed |
| About 2aea794, after a review | 8501 to 8508, two to a core | Passed |

Each set of twenty had about 133,000 calls, 40,000 acknowledged submissions, 12,000 records that had to be kept, 300 backups and restores, and 600 faults, of which 75 lost a disk.
In neither was a package lost or a read wrong, and `gateway/unseen` did not occur. A seed does not fix the timing, so a run that is repeated is another run.

CI's two runs of ten seconds were repeated with one to five of them on a core: the wide one 138 times and the other 78 times, half at 773a534 and half with the fixes of a794877. All passed, with every promise judged.

## Seeds 9001 to 9020

Test builds, three or four at a time on four cores. Twice, a benchmark of a whole network took those cores too, for up to three minutes, and the machine's load reached 250. Every failure was in one of those spells.

| Code | Result |
|---|---|
| 62fe2ab | 18 passed. 9001 and 9002 **failed** with `gateway/backups`: [a stall ended a backup](../bugs/a-stall-ends-a-backup.md). 9002 also **failed** with `gateway/rest` |
| 637067c, with that fixed | 18 passed. 9006 **failed** with `gateway/rest`. 9008 **broke off** with no verdict, since a node did not answer the test's own call in time |

In 9002 and 9006, a refill after a lost disk was not seen to end within two minutes. The starved nodes kept missing the gateway's probes, so each counted as down every few seconds, and its repair began again.
Both runs ended with the same records on all nodes. A copy [now outlasts missed probes](../bugs/missed-probes-undo-a-refill.md). With that, 9001, 9002, 9006, 9008, 9021 and 9022 each passed once, but on cores that were not starved.

The two sets judged 18,369 and 13,096 acknowledgements, and 5,786 and 4,356 records that had to be kept. No package was lost, and no read was wrong.

## Seeds from 9201

Test builds with the fixes for [an overtaken call](../bugs/overtaken-call-gets-a-short-bump-acknowledged.md) and [a batch out of order](../bugs/gateway-batch-runs-out-of-order.md), two at a time on three busy cores.
9201 to 9204 passed, and so did 9205 and 9206 with the last part of the second fix. Each was run once. The wide test has not shown either bug, so this says only that the fixes broke nothing that it judges.

## Under load

The command in the watchtower's guide, with a release build of 2ec1c38. [Before](promises.md#the-projects-own-fault-runs), both seeds failed on hundreds of errors -20,
because the gateway was [slow to see a node again](../bugs/gateway-is-slow-to-see-a-reboot.md).

| Seed | Faults | Slowest rescue | Result |
|--:|--:|--:|---|
| 7142 | 10 | 0.129 s | **Failed**: 2 of 171,000 calls got -28, and none got -20 |
| 7145 | 12 | 0.193 s | Passed |

That -28 is the documented answer in place of "missing inputs" while every node on the tip has missed some acknowledged change. The benchmark's measurement allows no error at all.
The gateway [now waits for the repair](../bugs/gateway-gives-up-just-before-a-repair.md). With test builds on four cores, seed 7142 **failed** without that on 106 such errors, and passed with it on none. Each was run once.

## With strict reads of the pool

Test builds, while [reads of the pool](../bugs/pool-is-read-from-restarted-nodes.md) were made strict. No failure was listed as expected.

| Run | Result |
|---|---|
| Seeds 9100 to 9105, on two cores. 9102 and 9103 were without `--wide` | Passed |
| Seed 9108, with `--wide`, once pools were ranked by their waiting records | **Failed** once with `gateway/unseen`. A gateway was killed 16 ms into a call, whose package turned up later on one node. That node was cut off while the other two took the bump |
| The promise check's profile `gateway`, seeds 31 to 34 | Held |
| Under load on four cores, seed 7142, before [the last fix](../bugs/near-node-that-refused-answers-first.md) | **Failed**: 67 calls of the ordinary traffic got error -20, which the measurement does not allow. Every promise of the gateway held. The cause was not traced |
| The same with that fix, and without any of these | Both passed, once each. That fix changes no submission, so this does not explain the failure |

That failure cannot be put down to a known one. This workload [failed on errors -20 before](promises.md#the-projects-own-fault-runs), with the same seed and with every promise held too. But those were hundreds, and
[their cause](../bugs/gateway-is-slow-to-see-a-reboot.md) was fixed: none is recorded in the four runs [under load](#under-load) that followed. The 67 fit a short spell in which one node was down and another
counted as down or had yet to be seen again, as starved nodes [have done](#seeds-9001-to-9020). That is a guess, and the failure stays unexplained.
