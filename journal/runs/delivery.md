# Delivery, judged as one invariant

All on one busy machine, with three cores for the real processes. No run was dropped or repeated to make it pass.

## Random histories

    FERRO=target/release/ferro python3 tests/outside/models/delivery_model.py --seeds 35001 35100

Nothing was ignored. Each seed is played in four kinds of network.

| Commit | Ordinary | Scarce | Courier off | Island | Failed |
|---|--:|--:|--:|--:|---|
| 999a5e3 | 98 | 100 | 100 | 100 | 35009: [gossip-overtakes-a-parcel](../bugs/gossip-overtakes-a-parcel.md). 35018: [returned-builder-is-not-counted](../bugs/returned-builder-is-not-counted.md) |
| 6bced87 | 100 | 100 | 100 | 100 | |

At 9b2e8f0 the 40 fixed seeds and the 9 short cases passed.

### The last run

At be554db, with `--seeds 37001 37100`. The fixed seeds and the 9 short cases all passed.

| Ordinary | Scarce | Courier off | Island | Failed |
|--:|--:|--:|--:|---|
| 100 | 100 | **99** | 100 | 37005: [barred-package-waits-for-a-block](../bugs/barred-package-waits-for-a-block.md), which is new and open |

The run counts as failed. At step 69, r0's package f56a4d was waiting, and the builders allowed it but lacked it. The judge was right: r0 had dropped the package's rival as junk, and so barred its coin.

That seed was replayed up to step 69, only to trace it. It depends on timing, and the replays shared two cores, a dozen or more at once.

| Commit | Replays | Failed | With f56a4d barred at r0 |
|---|--:|--:|--:|
| be554db | 24 | 14 | 13 |
| 96c7375 | 12 | 7 | 7 |
| 33d1d67 | 12 | 10 | 4 |

One whole replay of each failed at be554db (at step 79) and at 96c7375, and passed at 33d1d67.

Some replays, two of them at be554db, complained of packages that their own nodes held and the relays on the way lacked. Those were not traced one by one. The bug's second case has the same symptom.
Its two cases are expected to fail, so `delivery_model.py` with no arguments now exits with 1.

## Simulated faults at the full rate

`ferro sim faults --nodes 16 --tx-per-s 3000` passed seeds 340001 to 340040, at 999a5e3 and at 6bced87.
Any change reshuffles these runs, so one commit's pass says little about the next.

| Commit | Seeds | Passed | Failed |
|---|---|--:|---|
| 1038d5b | 340001 to 340040 | 39 | 340001: [parent-hides-behind-its-express-child](../bugs/parent-hides-behind-its-express-child.md). Two replays with traces at 52e5131 had the same digest. |
| 7cdaac2 with that fix | 340001 to 340080 | 80 | |
| 3584bac | 340001 to 340040 | 40 | |

## The promise check, without couriers

| Commit | Profile | Seed | Result |
|---|---|--:|---|
| just before 3077971 | `gossip` | 7322 | held |
| just before 3077971 | `gossip` | 7403 | **B3 broken**: [lowered-tip-loses-what-was-final](../bugs/lowered-tip-loses-what-was-final.md) |
| 9b2e8f0 | `gossip` | 7403 | held |
| 9b2e8f0 | `gossip+floors` | 8108 | held |

## Attacks

Just before 3077971, with the shortlist and without the limits on a peer's verdict, these were withstood: `flight_jam.py` in three ways, `door_quotes.py` in two, `push_clog.py`, `twin_signatures.py`,
`door_signatures.py`, `split_flush.py` and `empty_records.py`. At 9b2e8f0, `ferro bench --hostile --nodes 10 --builders 4 --rate 300 --seconds 15 --scale 25` passed its gates. Its worst p99 was 1.06 s by courier,
and 5.10 s for a `sendrawtransaction`.

## Whether second copies still hold a congested node back

A second copy now shrinks a link's quota [only if its offer had waited](../bugs/junk-starves-a-gossip-link.md). That loosened a guard against downloading everything twice.

    ferro sim peak|bumps --nodes 16 --seconds 14 --tx-per-s 12000 --courier off --seed 35

| Commit | Downloads for each transaction | Slowest, s | Late |
|---|--:|--:|--:|
| 33d1d67 | 1.05, 1.06 | 1.98, 1.93 | 0 |
| 999a5e3 | 1.08, 1.12 | 1.88, 1.90 | 0 |
| just before 3077971 | 1.14, 1.09 | 2.08, 1.99 | 0 |

At 3,000 tx/s all three downloaded 0.93 and 0.95.

At 7e203d1, `peak` with 12 nodes and 1,000 tx/s ran with the old rule and the new, and with the main loop's cost of a transaction multiplied. At 60 and 100 times they hardly differed, and nothing was late.
At 200 times, which [no node keeps up with](../bugs/starved-relay-makes-payments-late.md), two seeds downloaded 1.31 and 1.37 against 1.24 and 1.21 with the old rule. Of about 600, 20 and 111 were late, against 21 and 98.
So the looser rule costs a starved node up to a seventh more downloads, and there was no collapse.

## `everything` had become slower

    ferro sim everything --nodes 16 --seconds 14 --tx-per-s RATE --courier off --seed 35

Every one of these runs fails its own set-up, since a pool is only about three quarters full. Their times still differ a great deal. It is one seed.

| Commit | At 3,000 tx/s: p99 and slowest, s | Late | At 12,000: p99 and slowest, s | Late |
|---|--:|--:|--:|--:|
| 33d1d67 | 1.5, 2.1 | 0 | 2.9, 3.6 | 0 |
| 999a5e3 | 5.6, 6.8 | 0 | 11.8, 13.9 | **178** |
| just before 3077971 | 4.2, 4.9 | 0 | 10.5, 12.0 | **83** |
| 9b2e8f0 | 6.2, 6.2 | 0 | | |
| a926e158, with the old rule for second copies | 6.9, 11.5 | **1** | | |

So the quota's rule is not the cause. The reorganization also reaches the builders about two seconds later than at 33d1d67, and relays receive more bytes.

The cause was that [full relays fetched what they could not hold](../bugs/full-relay-fetches-what-it-cannot-hold.md). These are p99s in seconds at 3,000 tx/s.

| Build | Seed 35 | Seed 36 | Set-up |
|---|--:|--:|---|
| 33d1d67 | 1.5 | 0.72 | fails |
| 999a5e3 | 5.6 | 2.2 | fails |
| 369422f6 or 65450f15 | 4.5 | 2.8 | fails |
| 65450f15 without refills | 4.6 | | fails |
| With the fix | 0.54 | 0.61 | passes |


With the fix, seed 35 at 12,000 tx/s had a p99 of 1.3 s and nothing late. `ferro sim faults --nodes 16 --tx-per-s 3000` passed seeds 340001 to 340008.
