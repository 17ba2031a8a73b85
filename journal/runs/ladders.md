# The models of saved packages and ladders

All from seed 0, in virtual time. Ten million steps are seeds 0 to 99,999, and take about 70 minutes of one core.

    FERRO_STEPS=10000000 FERRO_THREADS=32 cargo test -p ferro-node --test it one_node_keeps -- --nocapture
    FERRO_STEPS=100000 cargo test -p ferro-node --test it -- among_liars copies_of_a --nocapture

| Commit | Model | Steps | Histories that broke a promise |
|---|---|--:|---|
| a5e67341 | one node | 9,999,571 | 11, see below |
| a5e67341 | copies | 100,000 | 0 |
| a5e67341 | among liars | 100,000 | 0 |
| cae0c14f with the two cures | one node | 10,000,000 | 0 |
| **d9a6b1dd** | **one node** | **10,000,000** | **0** |
| 20aa4957 | one node | 2,500,000 | 0 |
| 20aa4957 | copies | 150,000 | 0 |
| 20aa4957 | among liars | 30,000 | 0 |
| 4358ad19 | one node | 7,750,000 | 0 |

- **Seeds 27887 and 46497** were [a bug of imports](../bugs/import-revives-a-record-that-was-ended-twice.md). Tracing it found [another, which is open](../bugs/copies-ended-apart-come-back-together.md) and which the model does not reach.
- **Nine, from seed 39481 on,** were the model's mistake. A pruned relay lost power in a reorganization below its blocks, and at its start asked to start over. A daemon does that, and the model waited for ever.
  It now does so once, and then demands what it did before.

All eleven are [replayed with every run of the tests](../../crates/node/tests/it/model/failed-seeds.txt).

## The old faults, put back

A model that passes proves little unless it fails on the old faults. Each was put back alone, as [listed](../../tools/break-rules/breaks.txt) for `tools/break-rules/run "Saved, old"`.
For this table they were switches in one build. The figures are the histories that failed at the usual length: of 200 among liars, of 80 with hardships, and of 400 for one node.

| Fault | Among liars | [With hardships](../../crates/node/tests/it/model/liars/hardships.rs) | One node |
|---|--:|--:|--:|
| builder-names-a-rung | 13 | 8 | |
| one-report-sets-the-price: reports age | **0** | 60 | |
| the same: a median of few | 47 | 1 | |
| the same: old blocks set it | 56 | 6 | |
| repeat-resets-a-lone-builders-limit: a repeat | **0** | 7 | |
| the same: an import | **0** | 4 | |
| the same: a start | **0** | 6 | |
| ladder-counts-old-blocks: from before it | 70 | 24 | |
| the same: from a lower tip | **0** | 10 | |
| imports-keep-a-ladder-from-its-deadline | **0** | 36 | |
| full-disk-keeps-a-ladder-from-its-deadline | **0** | 33 | |
| event-stream-loses-a-ladder | **0** | 80 | |
| ladder-misses-a-climb | **0** | 19 | |
| ladder-forgets-its-rung | **0** | 21 | |
| ladder-is-called-unconnected | | 7 | **0** |
| waiting-quote-follows-junk | | | 46 |
| ladder-shows-no-rung | | | **0** |

The model among liars found 4 of the 14 that it was given. Its liar said the same thing each time, which is no news to a courier, and its imports were of the node's own records, which change nothing.
It also had no failing disk, false start or refill. The hardships were written for those, knowing the faults, and so was the check of quotes in the model of one node. With nothing put back, 8,000 steps of hardships broke no promise.

**No model finds ladder-shows-no-rung any more,** neither in the replayed seeds nor in seeds 0 to 8,999. A seed's history changes with the node, so a replay does not keep a bug away. That one now has a test of its own.
The models stop at the node: the daemon's filter for event streams has its own test.

## Real nodes

At b0239f7 the cases of the twelve bugs above passed, and so did `limit_ladder_climbs_after_a_builder_has_lied`. Two pass only [in our copies](../bugs/ready-without-evidence.md), whose networks can start.

Eight short fault runs passed at a5e67341, with no excuse for a skipped climb or a lost rung. They judged 7,880 looks for `rungs` and 303 for `climbs`.
Seeds 1 to 4 had `--kinds full-disk`, 5 and 6 the usual kinds, and 7 and 8 `--kinds isolation,pause,kill`. That is too few to show that a failure of one run in 200 is gone: the bugs' own tests show that.

    ferro faults --dir DIR --expect tools/expected-failures --nodes 4 --rate 100 --seconds 30 --gap-ms 200 --at-once 3 --untimed --seed SEED

A model review then repeated the two runs that CI makes, in turn, three at a time on two cores and a very busy disk. The second has `--seed 2 --block-vbytes 100000 --pool-vbytes 200000 --builder-pool-vbytes 400000`.

| Commit | Runs | Failed |
|---|--:|---|
| 369422f6 | 79 | 1, on `rungs` |
| just before 9d3c0550 | 39 | 0 |

In that one a builder's disk took no write for a second. A ladder climbed meanwhile, and its node was killed 0.3 s later: [a bug that is now fixed](../bugs/status-tells-of-an-unwritten-rung.md). The judge has no excuse for it.

On a tmpfs and an ext4 that were really full, 200 ladders each climbed three times and kept their rungs through a kill. So did 5,000 on ext4, and 200 on a tmpfs beside a program that took every free byte.

Seeds 501252 and 501752 of the model, which were found later, were its own mistake. It made a remembered parent a member of a ladder although only some rungs needed it.
