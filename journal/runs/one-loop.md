# The promise check on one loop, slow gossip, snapshots and TLS

These checks were made apart from the code that they judge. Every run of the promise check is here. A seed was repeated only after a fix, or to trace it.

125 runs had 1,870 faults and 3,107,290 acknowledged calls, and 25 of them failed. None lost a record, or gave a false state, coin or verdict.

Builds were release builds without LTO, and data was in memory. Up to four runs shared three cores, except that eight shared twelve for seeds 18000 to 18030. *Load* is that of the whole 32-core machine.

## What they found

| Finding | Shown by | Outcome |
|---|---|---|
| [Receipts expired while another builder was silent](../bugs/receipts-lag-through-carriers.md) | S28 | Fixed |
| [Payments came back to a builder at 80 a second](../bugs/payments-trickle-back-through-carriers.md) | B3, B4 | Fixed |
| [Payments were late at the one builder that was left](../bugs/payments-are-late-on-the-small-side-of-a-split.md) | B3, S29 | Open, but rarer |
| [An added node carried nothing if it had dialled first](../bugs/added-node-that-dialled-first-carries-nothing.md) | S28 | Fixed |
| Nodes waited 10 to 22 s before they asked for a snapshot | B3 | Fixed in 78a7e14 and 22ab2e3 |
| A relay pruned new blocks before it had scanned them, and could not name a spend | W2 | Fixed in 2b45a65 |
| [After a snapshot, `listspends` waits for the old blocks](../bugs/spends-wait-for-blocks-that-nobody-has.md) | W1 | Open |
| [No quote comes from behind a refusing builder](../bugs/no-quote-from-behind-a-refusing-builder.md) | S27 | Open |
| [A holder whose floor is above a payment can stay uncounted](../bugs/receipt-under-the-floor-is-missed.md) | S28 | Open |
| [A refusal goes when part of the package confirms](../bugs/refusal-goes-when-the-parent-confirms.md) | S27 | Fixed after these runs |
| A healthy follower failed one `listpackages`, with a world's latency between members. Its statuses were `may_be_stale` in that second, and denied no record. The error was not recorded, and now is. | G5 | Not traced further |

### The slow refill of `builders` 18028

Both builders restarted within 3 s, beside pools of 40,000 transactions and under 2,500 tx/s, on cores that were not full by our estimate. Their pools grew by about 4,500 a second, so 26,000 deliveries were late, by up to 3.3 s. About 2,000 of those were packages.
With that seed d8f6982 drew other faults, and one restarted builder took in 30,000 within 4 s. So the slow gossip may have made refills slower, but that is not shown. It falls under [stacked faults](../bugs/slow-disk-or-stacked-faults-are-late.md), and has no small case.

### The slow relay of `stacked` 7020

Two runs at d8f6982 showed it again: a relay that restarted behind answered -28 for 55 and 53 s. Twice, about 70,000 transactions with real signatures were undone, and all three cores were full.
By the kernel's scheduling counts that relay got 0.3 to 0.9 s of CPU in each 5 s, while one of its threads waited nearly all the time. Its two busiest neighbours got 2.3 to 4.4 s. We took that for its block jobs running at `nice` 10, which a node that is not ready no longer does.

## The promise check

    python3 tests/outside/promises/promise_check.py --profile PROFILE --seed SEED

Each had 60 s, but 12021 had 30 and 12022 had 45. The pass from seed 11100 was stopped after 22 runs, since delivery had been replaced.

| Commit | Profile | Seed | Faults | Acknowledged | Load | Broken | Why |
|---|---|--:|--:|--:|--:|---|---|
| d8f6982 | `stacked` | 7020 | 7 | 88,408 | 175 | **B3, B4, R6** | Three saturated cores |
| d8f6982 | `stacked` | 7020 | 6 | 116,899 | 92 | **B3, B4, R6** | Three saturated cores |
| d8f6982 | `gossip+floors` | 9002 | 5 | 14,483 | 185 | **S27, S28** | Receipts lag |
| d8f6982 | `scarce` | 10009 | 27 | 13,753 | 196 | held | |
| d8f6982 | `floors` | 11001 | 7 | 15,208 | 148 | held | |
| d8f6982 | `watching+group` | 11100 | 19 | 7,068 | 118 | held | |
| d8f6982 | `gossip+floors` | 11101 | 5 | 15,346 | 117 | **B3** | 3 payments late after a floor fell |
| d8f6982 | `group+gossip` | 11102 | 12 | 9,366 | 125 | held | |
| d8f6982 | `watching+group-of-five` | 11103 | 17 | 6,201 | 118 | held | |
| d8f6982 | `group+scarce` | 11104 | 22 | 11,525 | 101 | held | |
| d8f6982 | `watching+gossip` | 11105 | 15 | 11,136 | 109 | held | |
| d8f6982 | `watching+disks` | 11106 | 24 | 10,708 | 95 | held | |
| d8f6982 | `mixed` | 11107 | 25 | 21,035 | 116 | held | |
| d8f6982 | `calm` | 11108 | 0 | 25,025 | 135 | held | |
| d8f6982 | `timer` | 11109 | 23 | 23,030 | 142 | held | |
| d8f6982 | `scarce` | 11110 | 21 | 16,098 | 242 | held | |
| d8f6982 | `floors` | 11111 | 9 | 14,003 | 192 | held | |
| d8f6982 | `gossip` | 11112 | 11 | 23,332 | 110 | **S27** | No quote from behind a builder |
| d8f6982 | `island` | 11113 | 7 | 9,509 | 262 | **B3, S29** | Payments late on saturated cores |
| d8f6982 | `pruned` | 11114 | 7 | 21,925 | 166 | held | |
| d8f6982 | `lost-chain` | 11115 | 1 | 9,719 | 91 | **B3, R6** | Before snapshots |
| d8f6982 | `cut-off` | 11116 | 1 | 27,869 |  | held | |
| d8f6982 | `damage` | 11117 | 20 | 24,115 | 90 | held | |
| d8f6982 | `disks` | 11118 | 32 | 23,224 | 91 | held | |
| d8f6982 | `cold` | 11119 | 5 | 22,985 |  | held | |
| d8f6982 | `quota` | 11120 | 24 | 19,507 |  | held | |
| d8f6982 | `watching` | 11121 | 24 | 11,056 |  | held | |
| d8f6982 | `builders` | 18028 | 6 | 157,301 | 8 | held | |
| before 03a8124 | `gossip+floors` | 9002 | 4 | 12,447 | 98 | **B3, B4** | Payments trickle back |
| before 03a8124 | `floors` | 10002 | 7 | 13,243 | 142 | held | |
| before 03a8124 | `scarce` | 10009 | 15 | 11,539 | 106 | **B4** | Payments trickle back |
| before 03a8124 | `gossip+floors` | 11101 | 5 | 16,193 | 147 | held | |
| before 03a8124 | `gossip` | 11112 | 11 | 22,827 | 130 | **B3, S27, O1** | A reorganization took 12 s on saturated cores; no quote from behind a builder; O1 was the check's |
| before 03a8124 | `island` | 11113 | 9 | 11,028 | 94 | **B3, S29** | Payments late on saturated cores. The repeat ran alone |
| before 03a8124 | `island` | 11113 | 8 | 11,240 | 86 | held | |
| 40fa75e | `group` | 12000 | 23 | 18,846 | 85 | held | |
| 40fa75e | `gateway` | 12001 | 22 | 21,204 | 68 | held | |
| 40fa75e | `group-of-five` | 12002 | 22 | 18,339 | 80 | held | |
| 40fa75e | `watching+group` | 12003 | 25 | 10,138 | 68 | held | |
| 40fa75e | `mixed` | 12004 | 28 | 21,143 | 68 | held | |
| 40fa75e | `gossip` | 12005 | 13 | 22,995 | 69 | held | |
| 40fa75e | `cold` | 12006 | 7 | 22,623 | 71 | held | |
| 40fa75e | `pruned` | 12007 | 7 | 25,296 | 67 | held | |
| 40fa75e | `timer` | 12008 | 26 | 22,109 | 80 | held | |
| 40fa75e | `damage` | 12009 | 20 | 24,741 | 87 | held | |
| 40fa75e | `disks` | 12010 | 36 | 23,104 | 82 | held | |
| 40fa75e | `tls` | 12020 | 20 | 14,705 | 74 | held | |
| before 035c371 | `lost-chain` | 12021 | 2 | 4,277 | 68 | **B3** | Builders wait 10 s for a snapshot |
| before 035c371 | `damaged-chain` | 12022 | 7 | 18,101 | 72 | **R1** | The check's: -20 for a damaged block |
| 092ca16 | `gossip+floors` | 9002 | 5 | 14,090 | 67 | held | |
| 092ca16 | `scarce` | 10009 | 21 | 20,507 | 101 | held | |
| 092ca16 | `damaged-chain` | 13000 | 14 | 24,798 | 77 | held | |
| 092ca16 | `lost-chain` | 13001 | 5 | 8,718 | 81 | **B3** | Builders wait 10 s for a snapshot |
| 092ca16 | `pruned` | 13002 | 11 | 29,429 | 105 | held | |
| 092ca16 | `watching+lost-chain` | 13003 | 5 | 8,814 | 64 | **W2** | Pruning outran the scan |
| 092ca16 | `pruned+damaged-chain` | 13004 | 10 | 25,665 | 63 | held | |
| 092ca16 | `group+pruned` | 13005 | 9 | 27,907 | 67 | held | |
| 092ca16 | `cold` | 13006 | 10 | 20,213 | 72 | held | |
| 092ca16 | `watching+damaged-chain` | 13007 | 12 | 11,367 | 70 | held | |
| 092ca16 | `gossip+pruned` | 13008 | 7 | 19,156 | 60 | **B3, R2** | A relay waited 22 s for a snapshot. R2 was the check's |
| 092ca16 | `island` | 13009 | 9 | 11,614 | 51 | held | |
| 5558e23 | `lost-chain` | 14000 | 7 | 8,770 | 61 | held | |
| 5558e23 | `damaged-chain` | 14001 | 14 | 24,637 | 163 | held | |
| 5558e23 | `mixed` | 14002 | 24 | 25,715 | 111 | held | |
| 5558e23 | `group+damaged-chain` | 14003 | 10 | 20,304 | 216 | held | |
| 5558e23 | `tls` | 14004 | 27 | 23,789 | 185 | held | |
| d2b585a | `gossip+floors` | 15000 | 6 | 14,124 | 122 | **S28** | One holder uncounted |
| d2b585a | `scarce` | 15001 | 24 | 14,144 | 86 | held | |
| d2b585a | `gossip` | 15002 | 12 | 23,504 | 138 | held | |
| d2b585a | `mixed` | 15003 | 23 | 23,589 | 136 | held | |
| d2b585a | `island` | 15004 | 6 | 11,804 | 184 | **B3, S29** | 9 payments late in a split |
| d2b585a | `floors` | 15005 | 8 | 13,938 | 96 | held | |
| d2b585a | `timer` | 15006 | 26 | 24,712 | 54 | held | |
| 851b28b | `gossip+pruned` | 13008 | 7 | 26,438 | 127 | held | |
| 851b28b | `group+gossip` | 16001 | 17 | 10,565 | 51 | **S28** | No carrier |
| 851b28b | `watching+scarce` | 16002 | 26 | 11,344 | 135 | held | |
| 851b28b | `quota` | 16003 | 27 | 19,745 | 121 | held | |
| 5ba3b93 | `watching+lost-chain` | 13003 | 7 | 9,486 | 65 | **W1** | `listspends` stays -28 |
| 5ba3b93 | `watching+group` | 17000 | 21 | 10,786 | 65 | held | |
| 5ba3b93 | `watching+pruned` | 17001 | 9 | 11,719 | 38 | held | |
| 5ba3b93 | `mixed` | 17002 | 21 | 24,937 | 39 | held | |
| 5ba3b93 | `watching+group-of-five` | 17003 | 17 | 9,689 | 52 | held | |
| 5ba3b93 | `tls` | 17004 | 20 | 14,144 | 71 | held | |
| 5ba3b93 | `disks` | 17005 | 30 | 24,129 | 40 | held | |
| 5ba3b93 | `damaged-chain` | 17006 | 13 | 24,334 | 29 | held | |
| 5ba3b93 | `watching+disks` | 17007 | 25 | 11,841 | 29 | held | |
| 5ba3b93 | `damage` | 17008 | 22 | 25,016 | 32 | held | |
| 5ba3b93 | `gateway` | 17009 | 26 | 21,829 | 25 | held | |
| 5ba3b93 | `lost-chain` | 17010 | 7 | 9,076 | 24 | held | |
| 5ba3b93 | `pruned` | 17011 | 6 | 25,138 | 30 | held | |
| 5ba3b93 | `cold` | 17012 | 8 | 20,103 | 26 | held | |
| 7f74230 | `island` | 15004 | 8 | 11,905 | 48 | **E3** | The check's. The same record passes now |
| 7f74230 | `group+gossip` | 16001 | 15 | 11,356 | 48 | **G5** | One member failed one listing: see above |
| 7f74230 | `group+gossip` | 16001 | 18 | 14,329 | 42 | held | |
| 7f74230 | `watching+group` | 18000 | 20 | 10,251 | 38 | held | |
| 7f74230 | `gossip+floors` | 18001 | 6 | 16,785 | 39 | held | |
| 7f74230 | `group+gossip` | 18002 | 17 | 17,172 | 36 | held | |
| 7f74230 | `watching+group-of-five` | 18003 | 27 | 11,193 | 34 | held | |
| 7f74230 | `group+scarce` | 18004 | 21 | 12,899 | 38 | held | |
| 7f74230 | `watching+gossip` | 18005 | 17 | 10,901 | 39 | held | |
| 7f74230 | `watching+disks` | 18006 | 27 | 11,737 | 37 | held | |
| 7f74230 | `mixed` | 18007 | 22 | 22,815 | 37 | held | |
| 7f74230 | `calm` | 18008 | 0 | 25,059 | 49 | held | |
| 7f74230 | `timer` | 18009 | 23 | 23,842 | 48 | held | |
| 7f74230 | `scarce` | 18010 | 24 | 16,683 | 45 | **S27** | One refusal went too soon |
| 7f74230 | `floors` | 18011 | 8 | 14,786 | 45 | **S28** | One holder uncounted |
| 7f74230 | `gossip` | 18012 | 18 | 24,083 | 46 | held | |
| 7f74230 | `island` | 18013 | 11 | 12,630 | 41 | held | |
| 7f74230 | `pruned` | 18014 | 8 | 26,582 | 41 | held | |
| 7f74230 | `lost-chain` | 18015 | 5 | 8,580 | 43 | held | |
| 7f74230 | `cut-off` | 18016 | 1 | 27,774 | 21 | held | |
| 7f74230 | `damage` | 18017 | 22 | 27,729 | 27 | held | |
| 7f74230 | `damaged-chain` | 18018 | 15 | 25,535 | 27 | held | |
| 7f74230 | `disks` | 18019 | 34 | 24,378 | 34 | held | |
| 7f74230 | `cold` | 18020 | 7 | 23,518 | 40 | held | |
| 7f74230 | `quota` | 18021 | 33 | 19,815 | 34 | held | |
| 7f74230 | `watching` | 18022 | 26 | 11,997 | 38 | held | |
| 7f74230 | `gateway` | 18023 | 26 | 22,489 | 43 | held | |
| 7f74230 | `group` | 18024 | 21 | 22,135 | 37 | held | |
| 7f74230 | `group-of-five` | 18025 | 23 | 20,308 | 37 | held | |
| 7f74230 | `tls` | 18026 | 21 | 21,058 | 33 | held | |
| 7f74230 | `reorg` | 18027 | 8 | 154,444 | 10 | held | |
| 7f74230 | `builders` | 18028 | 7 | 143,288 | 11 | **B3, B4** | Both builders refill in 13 s: see above |
| 7f74230 | `stacked` | 18029 | 9 | 198,798 | 10 | held | |
| 7f74230 | `stacked` | 18030 | 9 | 162,837 | 7 | held | |

## Other checks

| Check | Commit | Seeds | Failed |
|---|---|---|---|
| `delivery_model.py`, in each of four kinds of network | 40fa75e | 11001 to 11005, and `courier_off` 9112 | **2 of 21**, both the case's own |
| | 40fa75e | The 40 fixed ones | none |
| | d2b585a | 15001 to 15100 | **3 of 400.** `courier_off` 15067 had no quote from behind a builder. 15012 and 15046 were the case's own, and pass now |
| Power cuts | 43a7c9d | 11 to 18, in 12 histories | **5**, all the case's own |
| | d8f6982 | 11, 13, 15 and 16, with 600 cuts | none |
| | 5558e23 | 14100 to 14104, with 1,000 cuts | none |
| `ferro sim faults --nodes 16` | 43a7c9d; d6f232b, dev; 5558e23 | 12 from 900000; 150 from 910000; 200 from 1400000 | none |
| `ferro sim group` | 5558e23 | 200 from 1400000 | none |
| `ferro faults --rate 300` | d2b585a | 15600, with 21 faults | none |
| [Linearizability](one-log.md#linearizability) | d2b585a | 15300 with three members, and 15500 with five | none |
| `tests/outside/acceptance/run` and `ferro demo` | d8f6982 | | none |

## Changes to the checks

| Change | Verdict |
|---|---|
| New: TLS with renewals, damaged chains, rescues at a node that has just started, and `assumeready` with a wrong height | Stricter |
| S28 holds at any rate, and random histories judge carried receipts | Stricter |
| The model of watching passed once any one member was right, asked again after a sure denial, and let a locked justice wait although it had never been due | Stricter. It passed 120 histories, and fails if locks are ignored. It still has no partition, no event, and no crash during a call |
| A gateway's doubt in `ferro load`, witnesses in `bench-saved`, and waiting payments in the simulator | As strict again as [before](one-log.md#changed-tests-that-were-checked) |
| The power cuts' history waits 2 ms in each step, since a stamp that was rounded down fell in the step before | As strict, by a second model review |
| S27 does not expect a builder that only a refusing one leads to | **Looser.** The open bug's case has it instead |
| Seven false alarms are gone: a revived record that answers for its remainder, a locked package that `invalidateblock` removed between two readings, health during a reorganization, the last answer before a restart in place, -20 for a damaged block, receipts of a record that spends a beaten transaction, and a rung that its own pool refuses | Each is allowed by the specification. No second review has read them |

With remainders planted away, the one-node model reports a transaction that is no longer offered.

## Changed tests that were checked

These were read, and not run.

| Change | Verdict |
|---|---|
| Four tests of the courier got a second link; the nodes' rig restarted any node in silence; three tests of gossip and one of blocks went or were eased | Looser at first, and restored by their authors |
| Gossip's floods are restated as a wallet's call and a builder's pool | As strict for what a client sees |
| Strangers whose checks are long no longer have to leave an inbound link its share | **Looser**: [a regression](../slow-gossip.md), now an expected failure |
| Under attack, tips have 30 s to agree, and on many hosts an unanswered call is no wrong answer | **Looser**, and the same as in the calm benchmark and on one host |
| Selective droppers, a wider card for one plant, a narrower one for a physical limit, rigs without previews or snapshots | As strict |

## What the long checks cost

`tests/outside/closing` runs each. These are scaled up from the shorter runs above.

| Check | Cost |
|---|---|
| `faults --jobs 8` | About 60 runs, and 30 minutes on twelve cores, of which judging `cut-off` takes five. With one core for each job, runs are late for lack of CPU |
| `power-cuts` | 11 core-minutes |
| `simulator` | 140 core-minutes for both scenarios |
| 100 seeds of `delivery_model.py` in each kind | 27 core-minutes |
