# The closing checks

These checks were made apart from the code that they judge, on the release build of 639adf6. Every run is here, and none was repeated to make it pass.

| Check | Seeds | Count | Outcome |
|---|---|---|---|
| `closing faults --jobs 8`, on twelve cores | From 30000 | 64 runs, 1,162 faults, 1,468,145 acknowledged calls | No record was lost, and no package was late. **Four runs failed**, one by a wrong answer |
| `closing power-cuts` | From 31000 | 5,000 cuts | Passed |
| `closing simulator`: `faults` | From 3200000 | 5,000 | Passed |
| `closing simulator`: `group` | From 3200000 | 5,000 | **One was undecided** |
| `ferro faults --rate 300 --seconds 60` | 34000 | 33 faults | Passed |
| `ferro faults --gateway --seconds 60`, with three members and with five | 34003, 34005 | 730 channels | Linearizable |
| The four files of acceptance cases, and `ferro demo` | | 74 cases | Passed |
| The control: `calm` for 20 s at 070efa2 | 33000 | | Breaks S42, the rule for each transaction, and S10, S27 and S28 |

## The failures

| Run | What it showed | Outcome |
|---|---|---|
| `group+scarce` 30036 | [A salvage brought back a payment that the node had refused](../bugs/salvage-revives-a-refused-payment.md). Our first guess was that the flipped bit had hit its deletion. The damaged write was six seconds older than the payment. | Fixed afterwards |
| `watching+gossip` 30058 | [A builder that had been away gave no quote](../bugs/builder-that-was-away-gives-no-quote.md). | Open |
| `watching+group` 30039 | A builder woke behind a partition, and answered from its old tip after 3 s. With nobody to ask, it counts as cut off after 2 s. The specification said 10 s. | The specification and the check now allow it |
| `gossip+floors` 30047 | Three payments had no receipts just after a reorganization had revived them. One was asked about half a second later. | The check's mistake |
| `sim group` 3203706 | The search for one channel's order used up its 5,000,000 steps. | A build with 400,000,000 found an order. The limit is unchanged, so that seed still fails |

## What a fresh list of the promises found

The promises were listed again from the documents before the old list was read. Restores, strangers, waking, a group's availability and `abandonarmed` had no check under faults, and now do.
Four more promises were missing from the list, and have [other tests](../../tests/outside/promises/ELSEWHERE.md). Before the closing checks, 74 runs had 1,354 faults and 1,084,729 acknowledged calls. 11 failed, and none lost a record.

| Finding | Shown by | Outcome |
|---|---|---|
| [A member that was behind revived what `abandonarmed` had ended](../bugs/late-member-revives-a-disarmed-record.md). The first fix failed if the leader died during the call. | G4, and a reading of that fix | Fixed |
| A healthy follower was never sure of a read. Its round trip to the leader, plus the leader's to a majority, was over the 400 ms that a read could wait. This was the [untraced failure](one-loop.md) of `group+gossip` 16001, where all 20 reads in 22 calm seconds took 0.40 to 0.43 s. | G5 | Fixed |
| [No quote came from behind a refusing builder](../bugs/no-quote-from-behind-a-refusing-builder.md) | S27, without its excuse | Fixed |
| [A locked package missed a long branch that was kept apart](../bugs/locked-package-misses-a-ruled-out-branch.md) | W3 | Open |

The rewritten manual was read against the old one. The first five promises kept their words. About a dozen smaller guarantees had gone, and were put back.

## Changed checks that were read again

| Change | Verdict |
|---|---|
| S27 did not expect a builder behind a refusing one | **Looser.** The excuse is removed |
| O1 allowed `starting` between two answers after any new block | **Looser.** It now takes three blocks |
| A locked package could have been held by any builder, after one had called `invalidateblock` | **Looser.** It is now only that builder |
| The last answer before a restart in place, -20 for a damaged block, a revived record's remainder, and a rung that its own pool refuses | As strict as the specification |
| No refusals are owed to a record that spends a beaten transaction | Accepted. It takes any later double spend for a beating, but still wants every holder counted |
| The test of large pinned parcels no longer counted the questions behind them | **Looser.** The count is back, and passes |
| Three tests of the courier cause their questions by a reorganization, and one replaces its pins for real | As strict |
| A node whose job meets damage must follow the other builder without exiting | Stricter |
| The one-node model takes either of two remainders with one timestamp | As strict as the specification |

Five checks were eased after a false alarm.

| Check | It now | Second model review |
|---|---|---|
| S26 | gives a receipt 12 s, and not 4, if the node has no courier and its carriers were cut off | Agreed |
| G8 | does not take a full quota for an outage | Agreed |
| O1 | does not take the payments' full quota for a failed write | Agreed |
| R11 | excuses a woken node that could reach no builder for 2 s | Agreed |
| S28 | gives a revived record 4 s to get its receipts | Agreed |

For three runs, a new client also wrongly expected `abandonarmed` to end a record that had fired.

## Every run of the promise check

Each had 60 s of faults, with its data in memory. *Load* is that of the whole 32-core machine.

| Profile | Seed | Faults | Acknowledged | Load | Broken | Why |
|---|--:|--:|--:|--:|---|---|
| `watching+group` | 30000 | 20 | 10,285 | 338 | held | |
| `gossip+floors` | 30001 | 7 | 16,649 | 356 | held | |
| `group+gossip` | 30002 | 13 | 11,718 | 340 | held | |
| `watching+group-of-five` | 30003 | 18 | 8,610 | 349 | held | |
| `group+scarce` | 30004 | 22 | 11,506 | 334 | held | |
| `watching+gossip` | 30005 | 14 | 11,853 | 355 | held | |
| `watching+disks` | 30006 | 26 | 11,196 | 358 | held | |
| `mixed` | 30007 | 24 | 21,680 | 334 | held | |
| `calm` | 30008 | 0 | 25,085 | 367 | held | |
| `timer` | 30009 | 19 | 22,767 | 360 | held | |
| `scarce` | 30010 | 24 | 16,787 | 379 | held | |
| `floors` | 30011 | 8 | 14,902 | 380 | held | |
| `gossip` | 30012 | 14 | 23,534 | 369 | held | |
| `island` | 30013 | 9 | 12,276 | 374 | held | |
| `pruned` | 30014 | 10 | 29,678 | 385 | held | |
| `lost-chain` | 30015 | 8 | 8,792 | 368 | held | |
| `cut-off` | 30016 | 1 | 28,172 | 395 | held | |
| `damage` | 30017 | 22 | 25,315 | 415 | held | |
| `damaged-chain` | 30018 | 17 | 25,609 | 445 | held | |
| `disks` | 30019 | 29 | 25,467 | 440 | held | |
| `restores` | 30020 | 35 | 24,210 | 400 | held | |
| `strangers` | 30021 | 28 | 23,955 | 430 | held | |
| `cold` | 30022 | 9 | 21,797 | 393 | held | |
| `quota` | 30023 | 28 | 18,575 | 382 | held | |
| `watching` | 30024 | 26 | 10,930 | 382 | held | |
| `gateway` | 30025 | 25 | 23,657 | 379 | held | |
| `group` | 30026 | 27 | 18,646 | 371 | held | |
| `group-of-five` | 30027 | 21 | 19,262 | 368 | held | |
| `tls` | 30028 | 25 | 25,775 | 389 | held | |
| `reorg` | 30029 | 9 | 185,200 | 373 | held | |
| `builders` | 30030 | 5 | 167,750 | 384 | held | |
| `stacked` | 30031 | 5 | 170,746 | 292 | held | |
| `watching+group` | 30032 | 19 | 10,235 | 201 | held | |
| `gossip+floors` | 30033 | 5 | 14,569 | 202 | held | |
| `group+gossip` | 30034 | 12 | 9,704 | 204 | held | |
| `watching+group-of-five` | 30035 | 25 | 10,183 | 202 | held | |
| `group+scarce` | 30036 | 22 | 15,032 | 202 | **S7, S34** | A refused payment came back |
| `watching+gossip` | 30037 | 15 | 11,075 | 222 | held | |
| `watching+disks` | 30038 | 27 | 11,340 | 199 | held | |
| `watching+group` | 30039 | 22 | 9,399 | 202 | **R11** | A woken node was cut off |
| `gossip+floors` | 30040 | 10 | 14,120 | 204 | held | |
| `group+gossip` | 30041 | 15 | 18,084 | 200 | held | |
| `watching+group-of-five` | 30042 | 22 | 9,630 | 211 | held | |
| `group+scarce` | 30043 | 29 | 11,924 | 204 | held | |
| `watching+gossip` | 30044 | 12 | 11,809 | 206 | held | |
| `watching+disks` | 30045 | 25 | 11,882 | 214 | held | |
| `watching+group` | 30046 | 28 | 9,965 | 209 | held | |
| `gossip+floors` | 30047 | 6 | 15,697 | 204 | **S28** | The check's: the record had just been revived |
| `group+gossip` | 30048 | 12 | 22,227 | 180 | held | |
| `watching+group-of-five` | 30049 | 28 | 10,872 | 166 | held | |
| `group+scarce` | 30050 | 23 | 11,744 | 201 | held | |
| `watching+gossip` | 30051 | 16 | 11,365 | 155 | held | |
| `watching+disks` | 30052 | 27 | 11,482 | 169 | held | |
| `watching+group` | 30053 | 22 | 12,862 | 148 | held | |
| `gossip+floors` | 30054 | 8 | 15,028 | 153 | held | |
| `group+gossip` | 30055 | 16 | 15,290 | 148 | held | |
| `watching+group-of-five` | 30056 | 30 | 11,169 | 186 | held | |
| `group+scarce` | 30057 | 28 | 12,251 | 173 | held | |
| `watching+gossip` | 30058 | 15 | 11,041 | 137 | **S27** | A missing quote |
| `watching+disks` | 30059 | 32 | 10,878 | 179 | held | |
| `watching+group` | 30060 | 21 | 9,358 | 148 | held | |
| `gossip+floors` | 30061 | 7 | 16,563 | 115 | held | |
| `group+gossip` | 30062 | 13 | 10,792 | 128 | held | |
| `watching+group-of-five` | 30063 | 22 | 8,191 | 128 | held | |

These came earlier, three at a time on four cores. c6894f1 was a release build without LTO, and the others were dev builds.

| Commit | Profile | Seed | Faults | Acknowledged | Load | Broken | Why |
|---|---|--:|--:|--:|--:|---|---|
| c6894f1 | `tls` | 20002 | 23 | 12,387 | 109 | held | |
| c6894f1 | `group+gossip` | 20000 | 12 | 10,770 | 120 | **S26** | The check's: the carriers were cut off |
| c6894f1 | `watching+group` | 20001 | 19 | 8,777 | 133 | held | |
| c6894f1 | `watching+restores` | 20100 | 22 | 10,882 | 136 | held | |
| c6894f1 | `group+strangers` | 20101 | 23 | 20,406 | 144 | held | |
| c6894f1 | `strangers` | 20102 | 27 | 22,982 | 203 | held | |
| c6894f1 | `restores+strangers` | 20103 | 29 | 23,144 | 170 | held | |
| c6894f1 | `group-of-five` | 20003 | 24 | 17,254 | 168 | held | |
| c6894f1 | `watching+disks` | 20004 | 27 | 10,726 | 188 | held | |
| c6894f1 | `damage` | 20006 | 20 | 25,652 | 179 | held | |
| c6894f1 | `group+scarce` | 20005 | 22 | 13,512 | 177 | held | |
| c6894f1 | `watching+group-of-five` | 20007 | 22 | 10,873 | 139 | **G4** | `abandonarmed` |
| c6894f1 | `group+damaged-chain` | 20008 | 6 | 22,564 | 136 | held | |
| c6894f1 | `gateway` | 20009 | 26 | 24,273 | 134 | held | |
| c6894f1 | `cold` | 20011 | 9 | 20,540 | 150 | held | |
| c6894f1 | `watching+pruned` | 20010 | 9 | 12,266 | 156 | held | |
| c6894f1 | `watching+gossip` | 20012 | 13 | 11,146 | 166 | held | |
| c6894f1 | `mixed` | 20013 | 24 | 23,359 | 115 | held | |
| c6894f1 | `gossip+floors` | 20014 | 9 | 14,878 | 107 | held | |
| c6894f1 | `island` | 20015 | 8 | 11,917 | 107 | held | |
| c6894f1 | `group+quota` | 20017 | 24 | 9,589 | 127 | **G8** | The check's: a full quota |
| c6894f1 | `watching+damage` | 20016 | 26 | 10,810 | 122 | held | |
| c6894f1 | `group-of-five+strangers` | 20104 | 26 | 19,602 | 130 | held | |
| c6894f1 | `watching+restores+pruned` | 20106 | 9 | 11,569 | 163 | held | |
| c6894f1 | `watching+group+gossip` | 20105 | 14 | 5,263 | 158 | **W1, G4, G5** | `abandonarmed`; a distant follower |
| c6894f1 | `watching+group+disks` | 20107 | 31 | 9,837 | 139 | **G4** | `abandonarmed` |
| c6894f1 | `lost-chain` | 20018 | 6 | 8,467 | 131 | held | |
| c6894f1 | `timer` | 20019 | 24 | 21,537 | 129 | held | |
| c6894f1 | `group+cold` | 20020 | 9 | 11,274 | 140 | **G5** | A distant follower |
| c6894f1 | `scarce` | 20021 | 25 | 13,254 | 174 | held | |
| c6894f1 | `group+gossip` | 20022 | 14 | 10,795 | 175 | held | |
| c6894f1 | `watching+cold` | 20023 | 7 | 11,760 | 233 | held | |
| c6894f1 | `disks` | 20024 | 32 | 22,849 | 241 | held | |
| c6894f1 | `watching+scarce` | 20025 | 23 | 10,339 | 239 | held | |
| c6894f1 | `group+pruned` | 20026 | 10 | 24,403 | 235 | held | |
| c6894f1 | `gossip` | 20027 | 14 | 27,979 | 252 | **S27** | No quote from behind a builder |
| c6894f1 | `watching+quota` | 20028 | 27 | 10,962 | 249 | held | |
| c6894f1 | `watching+gateway` | 20029 | 26 | 9,273 | 248 | held | |
| 4cb4855 | `watching+group-of-five` | 21000 | 20 | 8,482 | 255 | held | |
| 4cb4855 | `watching+group+gossip` | 21001 | 19 | 6,319 | 246 | held | |
| 4cb4855 | `gossip` | 21002 | 19 | 23,828 | 242 | held | |
| 4cb4855 | `gossip+floors` | 21003 | 5 | 14,652 | 235 | held | |
| 4cb4855 | `floors` | 21004 | 8 | 16,893 | 266 | held | |
| 4cb4855 | `watching+lost-chain` | 21005 | 5 | 9,168 | 278 | held | |
| 4cb4855 | `watching+group+disks` | 21006 | 19 | 9,827 | 375 | held | |
| 4cb4855 | `group+cold` | 21007 | 10 | 11,978 | 405 | held | |
| 4cb4855 | `island` | 21008 | 7 | 11,343 | 412 | held | |
| 4cb4855 | `watching+cold` | 21009 | 8 | 10,836 | 426 | held | |
| f8c0bf6 | `watching+scarce` | 21010 | 24 | 10,989 | 426 | held | |
| f8c0bf6 | `group+pruned` | 21011 | 8 | 22,511 | 428 | held | |
| f8c0bf6 | `watching+quota` | 21012 | 27 | 9,450 | 315 | **O1** | The check's: a full quota |
| f8c0bf6 | `watching+gateway` | 21013 | 23 | 9,958 | 293 | held | |
| f8c0bf6 | `scarce` | 21014 | 26 | 16,957 | 287 | held | |
| f8c0bf6 | `mixed` | 21015 | 23 | 23,154 | 263 | held | |
| f8c0bf6 | `watching+group` | 21016 | 24 | 9,576 | 231 | held | |
| f8c0bf6 | `island` | 21100 | 9 | 11,573 | 217 | held | |
| f8c0bf6 | `gossip` | 21101 | 15 | 24,755 | 157 | held | |
| f8c0bf6 | `floors` | 21102 | 7 | 14,883 | 128 | held | |
| f8c0bf6 | `group+gossip` | 21103 | 17 | 14,667 | 112 | held | |
| f8c0bf6 | `restores+strangers` | 21104 | 32 | 22,162 | 114 | held | |
| f8c0bf6 | `tls` | 21105 | 20 | 18,386 | 108 | held | |
| f8c0bf6 | `damaged-chain` | 21106 | 14 | 25,000 | 111 | held | |
| f8c0bf6 | `timer` | 21107 | 23 | 22,685 | 93 | held | |
| 279c8c8 | `watching+group-of-five` | 22000 | 21 | 9,543 | 105 | **W3, G4** | A locked package; G4 was the check's |
| 279c8c8 | `watching+group` | 22001 | 22 | 10,062 | 96 | **G4** | The check's: the record had fired |
| 279c8c8 | `watching+group+gossip` | 22002 | 12 | 8,400 | 70 | **S23, W5, G4** | The check's: the record had fired |
| 279c8c8 | `watching+group+disks` | 22003 | 29 | 11,105 | 75 | held | |
| 279c8c8 | `watching+group-of-five` | 22004 | 26 | 10,430 | 74 | held | |
| 279c8c8 | `watching` | 22005 | 17 | 10,208 | 99 | held | |
| 279c8c8 | `watching+tls` | 22006 | 24 | 9,924 | 92 | held | |
| 279c8c8 | `group+strangers` | 22007 | 20 | 17,197 | 98 | held | |
| 279c8c8 | `watching+group` | 22008 | 21 | 9,277 | 81 | held | |
| 279c8c8 | `mixed` | 22009 | 20 | 18,951 | 78 | held | |
| 279c8c8 | `gossip+floors` | 22010 | 9 | 11,730 | 72 | held | |

## The repeat after the last fixes

This was a release build without LTO, with the fixes of the salvage (aa0e2db) and of a cut-off leader's firing (b7118dc). 24 runs had 493 faults, and 22 held. The power cuts and the simulator were not repeated.

| Profile | Seed | Faults | Acknowledged | Load | Outcome |
|---|--:|--:|--:|--:|---|
| `damage` | 35000 | 25 | 24,599 | 56 | held |
| `group+scarce` | 35001 | 23 | 13,161 | 56 | held |
| `watching+group` | 35002 | 21 | 9,657 | 47 | held |
| `watching+group-of-five` | 35003 | 29 | 9,954 | 47 | held |
| `group+gossip` | 35004 | 15 | 14,052 | 51 | held |
| `damage+scarce` | 35005 | 25 | 16,752 | 54 | held |
| `watching+damage` | 35006 | 23 | 10,869 | 51 | held |
| `group-of-five` | 35007 | 23 | 19,069 | 51 | held |
| `gossip+floors` | 35008 | 7 | 16,804 | 41 | held |
| `watching+gossip` | 35009 | 14 | 11,333 | 42 | held |
| `watching+group+disks` | 35010 | 27 | 9,914 | 46 | held |
| `group` | 35011 | 18 | 16,537 | 58 | held |
| `gossip` | 35012 | 21 | 27,742 | 46 | held |
| `floors` | 35013 | 7 | 15,062 | 46 | held |
| `tls` | 35014 | 22 | 19,968 | 45 | held |
| `restores` | 35015 | 38 | 24,595 | 44 | **O6**, not traced |
| `disks` | 35016 | 36 | 24,430 | 48 | held |
| `mixed` | 35017 | 25 | 25,074 | 42 | held |
| `watching+group+gossip` | 35018 | 20 | 10,709 | 34 | held |
| `island` | 35019 | 6 | 11,410 | 40 | **B3, S28**, not traced |
| `watching` | 35020 | 23 | 11,987 | 35 | held |
| `damaged-chain` | 35021 | 16 | 25,049 | 42 | held |
| `group+cold` | 35022 | 4 | 21,671 | 35 | held |
| `scarce` | 35023 | 25 | 18,689 | 34 | held |
