# The promise check and linearizability, on one log, watching and carriers

These checks were made apart from the code that they judge. Every run is here. A seed was repeated only after a fix, or to trace it. [The checks' own changes](../linearizability.md#after-the-old-gateway) are listed apart.

Builds were release builds without LTO, unless marked, and data was in memory, so no run shows a missing sync. Up to six runs shared four cores of a 32-core machine.
*Load* is that machine's load average as the run ended.

## What they found

| Finding | Shown by | Outcome |
|---|---|---|
| A bump that got -20 stayed open beside the record that it outbids, if its router knew less of the log | Linearizability, once the model asked for the whole effect | Fixed in 6b2bb0d |
| One piece of a refill in 256 was taken for a piece of watches, and that member applied nothing more | W1, and a member that never came to rest | Fixed in 031c846 |
| A gateway dropped `saved` and `ended` without `missed` | One event in about 300,000 | Fixed in 6e29281 |
| No event told of a refill, of damage under a running node, or that an armed record had ended or fired | E1 | Fixed |
| An armed record's status says that the builders were `asked` | W4, from a80ca4e | Fixed after these runs. Then `watching` held with seed 9331, and `watching+group-of-five` with 10003. |
| While builders' pools are full, receipts that come through carriers lag by 10 s and more | S27 and S28, from a80ca4e | 477fa42 cured S27, and cut S28 from 34 cases to 3 in one seed. The rest is open, and has no bug page or test: a simulated relay with 6,000 payments did not show it. |

## Linearizability

    unshare -rn ferro faults --gateway --nodes MEMBERS+1 --builders 1 --fronted MEMBERS --block-interval 0 --rate 0 --seconds 30 \
        --silence-ms 1200 --gap-ms 500 --untimed --seed SEED --wide clocks,reorgs,backups,PART --dir DIR

PART is `reads` for about half of the seeds, and `stale-node` for the rest. Seeds 6101 to 6103 also had `large-records`. Every run of a group has an amnesia, and draws from kills, pauses, partitions, isolation,
and full, emptied and rolled-back disks. All but those of 43a7c9d have the stricter model.

| Commit | Members | Seeds | Faults | Calls | Failed |
|---|--:|---|--:|--:|---|
| 43a7c9d, dev | 3 | 6101 to 6103 | 47 | 12,886 | none |
| 43a7c9d, dev | 5 | 16101 to 16103 | 91 | 22,297 | none |
| 30ed4d8, dev | 1 | 6111 to 6112 | 48 | 30,174 | **6111**: a record came back, before a lone node ordered its calls |
| 30ed4d8, dev | 3 | 6113 | 24 | 11,719 | none |
| dcd06e9, dev | 1 | 6114 to 6116 | 68 | 41,087 | none |
| dcd06e9, dev | 3 | 16114 to 16116 | 64 | 14,274 | none |
| d55868d | 3 | 7300 to 7319 | 428 | 115,767 | **7308, 7309**: a bump in doubt took half effect |
| d55868d | 5 | 7500 to 7519 | 529 | 153,483 | **7509, 7519**: a bump in doubt took half effect |
| f700e6a | 3 | 8300 to 8319 | 453 | 196,544 | **8304**: a refill never ended |
| f700e6a | 5 | 8500 to 8519 | 561 | 217,117 | **8512**: a gateway dropped two events |
| c1655e5 | 3 | 9300 to 9319 | 470 | 139,256 | none |
| c1655e5 | 5 | 9500 to 9519 | 584 | 181,520 | none |
| 6576fbe | 1 | 10100 | 21 | 13,471 | none |
| 6576fbe | 3 | 10300 to 10303 | 73 | 28,282 | none |
| 6576fbe | 5 | 10500 to 10503 | 142 | 39,087 | none |

The planted fault makes a restarted member trust its own disk.

| Plant | Members and seeds | Outcome |
|---|---|---|
| That alone, on d55868d | 3: 7601, 7602. 5: 7603 | Two runs failed, but only because nothing came to rest: the others refuse a new run that claims to have recovered. The third was stopped. |
| And it ignores their refusal, on f8741cc | 3: 7604. 5: 7605 | Stopped without a verdict, since the others still refuse it |
| And they do not refuse it, on f8741cc | 3: 7606. 5: 7607, 7608 | **68 of 547 channels were not linearizable with three, and 44 of 303 with five.** 7607 met its limit of ten minutes, and has no verdict. |

| `ferro sim group` | Seeds | Failed |
|---|---|---|
| 30ed4d8, dev | 60 from 600000 | **3**: a bump in doubt took half effect |
| dcd06e9, dev | 80 each from 600000 and 601000 | none |
| d55868d | 2,790 of the 5,000 from 700000, and then stopped | **5**, in the same way |
| f700e6a | 5,000 from 800000, with 1,986,871 calls, 134,581 faults and 10,169 bad disks | none |

## The promise check

    python3 tests/outside/promises/promise_check.py --profile PROFILE --seed SEED

Each had 60 s, but seeds 6001, 6002, 8001 and 8002 had 40. Eight earlier starts found no program, and ran nothing. At d55868d the three heavy profiles reached only about half of their rates.

| Commit | Profile | Seed | Faults | Acknowledged | Load | Broken | Why |
|---|---|--:|--:|--:|--:|---|---|
| 43a7c9d, dev | `group` | 6001 | 19 | 14,276 | 43 | held |  |
| 43a7c9d, dev | `gateway` | 6002 | 19 | 17,084 | 34 | held |  |
| 43a7c9d, dev | `group+scarce` | 6003 | 30 | 18,924 | 15 | **E1** | A refill told no `missed` |
| 43a7c9d, dev | `group+pruned` | 6004 | 11 | 27,546 | 23 | held |  |
| 43a7c9d, dev | `group+quota` | 6005 | 24 | 12,105 | 13 | **S25** | The check's: a member missed the reorganization that revived records |
| 43a7c9d, dev | `group+gossip` | 6006 | 16 | 14,941 | 28 | held |  |
| 43a7c9d, dev | `group+disks` | 6007 | 21 | 17,311 | 36 | held |  |
| 43a7c9d, dev | `group` | 6010 | 21 | 20,460 | 40 | held |  |
| 43a7c9d, dev | `gateway+damage` | 6008 | 25 | 19,069 | 40 | held |  |
| 43a7c9d, dev | `group-of-five+scarce` | 6011 | 24 | 12,920 | 27 | held |  |
| 43a7c9d, dev | `group+timer` | 6012 | 25 | 18,641 | 33 | held |  |
| 43a7c9d, dev | `lost-chain` | 6009 | 1 | 8,680 | 40 | **B3, R6** | The known bug |
| 30ed4d8, dev | `gateway` | 6022 | 23 | 21,464 | 41 | held |  |
| 30ed4d8, dev | `damage` | 6021 | 21 | 24,541 | 41 | **E1** | Damage told no `missed` |
| 30ed4d8, dev | `gateway+scarce` | 6024 | 30 | 13,508 | 32 | held |  |
| 30ed4d8, dev | `group` | 6023 | 22 | 21,272 | 32 | held |  |
| d55868d | `group` | 7001 | 20 | 20,170 | 90 | held |  |
| d55868d | `mixed` | 7002 | 20 | 21,959 | 83 | held |  |
| d55868d | `gateway` | 7003 | 21 | 20,294 | 72 | held |  |
| d55868d | `scarce` | 7004 | 26 | 13,764 | 80 | held |  |
| d55868d | `group-of-five` | 7005 | 21 | 15,488 | 62 | held |  |
| d55868d | `damage` | 7006 | 20 | 25,001 | 60 | **E1** | Damage told no `missed` |
| d55868d | `disks` | 7007 | 34 | 23,440 | 107 | held |  |
| d55868d | `cold` | 7008 | 10 | 20,471 | 111 | held |  |
| d55868d | `timer` | 7009 | 27 | 24,851 | 142 | held |  |
| d55868d | `floors` | 7010 | 6 | 14,169 | 110 | held |  |
| d55868d | `gossip` | 7011 | 17 | 22,899 | 33 | held |  |
| d55868d | `gossip+floors` | 7012 | 7 | 15,709 | 52 | held |  |
| 78f9473 | `watching+group` | 8002 | 17 | 6,408 | 41 | **W2, E1** | An armed record ended in silence. W2 was the check's |
| 78f9473 | `watching` | 8001 | 11 | 8,043 | 39 | **W2, E1** | An armed record ended in silence. W2 was the check's |
| d55868d | `island` | 7013 | 9 | 12,358 | 21 | held |  |
| d55868d | `pruned` | 7014 | 9 | 26,356 | 37 | held |  |
| 78f9473 | `watching+group` | 8003 | 22 | 8,692 | 30 | **E1** | Armed records ended or fired in silence |
| 78f9473 | `watching+gateway` | 8004 | 26 | 9,686 | 30 | **E1** | Armed records ended or fired in silence |
| 78f9473 | `watching+pruned` | 8005 | 10 | 12,359 | 45 | **E1** | Armed records ended or fired in silence |
| 78f9473 | `watching+disks` | 8006 | 28 | 10,411 | 51 | **E1** | Armed records ended or fired in silence |
| d55868d | `cut-off` | 7015 | 1 | 28,357 | 66 | held |  |
| 78f9473 | `watching+scarce` | 8007 | 21 | 12,162 | 137 | **E1** | Armed records ended or fired in silence |
| d55868d | `quota` | 7016 | 25 | 21,497 | 153 | held |  |
| before a80ca4e | `mixed` | 8101 | 19 | 13,033 | 191 | held |  |
| before a80ca4e | `gossip` | 8102 | 14 | 17,406 | 179 | held |  |
| d55868d | `calm` | 7017 | 0 | 24,963 | 164 | held |  |
| 78f9473 | `watching+group-of-five` | 8008 | 23 | 11,020 | 165 | **W1, W2, W3, E1** | A refill never ended |
| 78f9473 | `watching+quota` | 8009 | 26 | 9,897 | 173 | **E1** | Armed records ended or fired in silence |
| 78f9473 | `watching+gossip` | 8010 | 17 | 10,695 | 195 | **E1** | Armed records ended or fired in silence |
| d55868d | `reorg` | 7018 | 6 | 99,244 | 198 | held |  |
| d55868d | `builders` | 7019 | 3 | 89,322 | 177 | held |  |
| d55868d | `stacked` | 7020 | 8 | 75,657 | 145 | **R6** | A relay took 41 s to catch up, on four cores shared with other runs. Not traced |
| c1655e5 | `island` | 9001 | 8 | 12,364 | 229 | held |  |
| c1655e5 | `gossip+floors` | 9002 | 5 | 14,399 | 216 | **S27, S28** | Receipts lag |
| c1655e5 | `watching+group` | 9003 | 23 | 9,720 | 188 | **W1, W3, W4** | `asked`. W1 and W3 were the check's |
| c1655e5 | `scarce` | 9004 | 23 | 11,409 | 183 | held |  |
| c1655e5 | `damage` | 9005 | 22 | 25,104 | 156 | held |  |
| c1655e5 | `watching` | 9006 | 24 | 11,259 | 160 | **W4** | `asked` |
| c1655e5 | `cold` | 9007 | 8 | 20,921 | 168 | held |  |
| c1655e5 | `gossip` | 9008 | 17 | 22,453 | 172 | held |  |
| c1655e5 | `floors` | 9009 | 5 | 14,930 | 171 | **S27, S28** | Receipts lag |
| c1655e5 | `pruned` | 9010 | 7 | 27,277 | 151 | held |  |
| 6576fbe | `floors` | 10002 | 6 | 15,610 | 156 | **S27, S28** | Receipts lag |
| 6576fbe | `gossip+floors` | 10001 | 7 | 14,686 | 156 | **S27, S28** | Receipts lag |
| 6576fbe | `watching+group-of-five` | 10003 | 18 | 10,687 | 160 | **W1, W4** | `asked`. W1 was the check's |
| 6576fbe | `group` | 10005 | 20 | 14,401 | 124 | held |  |
| 6576fbe | `mixed` | 10004 | 28 | 21,677 | 120 | held |  |
| 6576fbe | `gossip` | 10006 | 16 | 21,583 | 80 | held |  |
| 6576fbe | `island` | 10008 | 6 | 10,903 | 100 | held |  |
| 6576fbe | `scarce` | 10009 | 20 | 15,449 | 98 | **S28** | Receipts lag |
| 6576fbe | `watching` | 10007 | 21 | 12,577 | 79 | **W4** | `asked` |
| 6576fbe | `gateway` | 10010 | 21 | 19,239 | 47 | held |  |
| 6576fbe | `disks` | 10011 | 34 | 23,119 | 45 | held |  |
| 6576fbe | `damage` | 10012 | 19 | 24,527 | 42 | held |  |
| 6576fbe | `timer` | 10014 | 26 | 22,933 | 27 | held |  |
| 6576fbe | `quota` | 10015 | 31 | 20,581 | 25 | held |  |
| 6576fbe | `pruned` | 10017 | 7 | 24,683 | 25 | held |  |
| 6576fbe | `cold` | 10016 | 4 | 24,140 | 39 | held |  |
| 6576fbe | `cut-off` | 10013 | 1 | 27,848 | 52 | held |  |
| 6576fbe | `group-of-five` | 10018 | 24 | 19,851 | 50 | held |  |
| 6576fbe | `reorg` | 10019 | 5 | 106,558 | 29 | held |  |
| 9827db0 | `floors` | 10002 | 6 | 14,309 | 37 | held |  |
| 9827db0 | `scarce` | 10009 | 21 | 19,042 | 35 | **S28** | Receipts lag |
| 9827db0 | `gossip+floors` | 9002 | 5 | 14,622 | 27 | **S28** | Receipts lag |
| 9827db0 | `stacked` | 10020 | 7 | 154,380 | 10 | held |  |
| 9827db0 | `calm` | 10022 | 0 | 24,987 | 22 | held |  |
| 9827db0 | `builders` | 10021 | 4 | 135,656 | 27 | held |  |

## Random histories of delivery

    python3 -B tests/outside/models/delivery_model.py --seeds FIRST LAST

| Commit | Seeds, in each of four kinds of network | Failed |
|---|---|---|
| c1655e5 | 9001 to 9006 | **4 of 24.** The case took a conflicted record's status for its remainder's. With that mended, those four passed at 6576fbe. |
| 6576fbe | 9101 to 9112 | **1 of 48**, `courier_off` 9112, also in two replays. It is the same mistake of the case, after a reorganization has revived the record, and is not mended. |

The case does not yet judge the receipts of payments, or of a node without a courier.

## Changed tests that were checked

These were read, and not run.

| Change | Verdict |
|---|---|
| Damage under a running store no longer stops its writes | As strict: what is acknowledged must survive a power cut, and each loss must be reported |
| The model of stamped writers became `late_calls` | It holds a lone node and a leader to the same two rules, with late and doubled calls. `endings` and `members` were read only by their names. |
| The wallets', Lightning's and alerts' tests of a gateway use a group | As strict, but for the alert about clocks, which is gone. Lightning's test now starts all three members again, as a group needs. |
| A gateway's -20 or -28 is no wrong answer for `ferro load` | **Looser** unless the run is undisturbed. Lateness still counts. |
| On many hosts, other wallets keep off the group | A change of workload that followers' refusals require. No limit moved. |
| `bench-saved` compares restored records by id, stamp and txids | **Looser**: it no longer compares witnesses or ancestors |
| Tests of express and the fallback go by carriers | As strict for what a client sees. That of a forged quote had lost its control. The restated tests of express were not read. |
| Two controls and a plant also turn carriers off | As strict: carriers are part of the defence that they remove |
| Starved builders, a large pin and a waiting payment must now pass | Stricter |
| `everything` has one more silent relay | Stricter |
| Simulated hosts use the daemon's scheduler | The default costs are the same. The scheduler's own tests were not read. |
| The simulator counts the saved siblings that pay for a waiting package | The old check was wrong there. **Slightly looser** for a payment, which is then not sought at the builders. |
| A sole survivor's test abandons by txid, and LDK's own justice is tested with nothing armed | As strict for their subjects. The first no longer tries `abandonarmed` in a group. |
| The model of watching allows a justice to wait after a reorganization | Not checked |
