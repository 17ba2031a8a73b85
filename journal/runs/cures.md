# The promise check and linearizability, on the cures and the group

These checks were made apart from the code that they judge. Every run is here, and none was repeated for a pass. [The checks' own changes](../linearizability.md) are listed apart.

Builds were of the dev profile unless marked, and data was in memory, so no run shows a missing sync. Up to three runs shared five cores of a 32-core machine.
*Load* is that machine's load average as the run ended.

| Commit | Promise check | Linearizability |
|---|---|---|
| c4d803f | 16 of the 17 light profiles held | 20 of 20 seeds held with three members, and 19 of 20 with five: 795 faults and 324,228 calls |
| 8506af8, which fixes both of those failures | `cut-off`, `group` and `mixed` held | 5 of 5 seeds each |
| 2042744, release | The three heavy profiles held. They were not run on later code. | |

`lost-chain` was not run. Eight of the 40 seeds at c4d803f had ten faults or fewer, all with `stale-node`. In the one that was read, the wait for rest before the amnesia took the rest of the run.
That wait should leave out a member that is isolated on purpose. The commit c4d803f was built with the check's next change, which gives every run an amnesia.

## What they found

| Finding | Shown by | Outcome |
|---|---|---|
| A lone node acknowledged a cheaper bump just after a start | Linearizability | [Fixed](../bugs/cheaper-bump-passes-after-a-start.md) |
| A member that had no leader listed its old records, with no label | Linearizability | Fixed: it is -28 |
| One page of `listpackages` had neither record of a bump that was under way | Linearizability | Fixed |
| A remainder with a child that pays too little was refused whole, so its parent never confirmed | S42 | Fixed: it is offered in pieces |
| A transaction with ephemeral dust got a quote that paying turned into `dust` | S33 | Fixed: it gets none |
| A parked record that was dropped had no `ended` event | E1 | Fixed |
| A remainder took its ancestor's receipts for its own | S26, E3 | [Fixed](../bugs/remainder-takes-its-ancestor-s-receipt.md) |
| A group acknowledged a cheaper bump during a reorganization | Linearizability | [Fixed](../bugs/cheaper-bump-passes-after-a-reorganization.md) |
| A gateway took 26 to 30 s over a batch of about 400 listings, with 60 ms to the leader. | The audit of `stale-node` runs | Traced: the router took every listing for a large one, and gave it a request and a read index of its own |

## Changed tests that were checked

| Change | Verdict |
|---|---|
| Cure C: tests of sketches and pruned spends now expect `unknown` | As strict. The scenarios are the same, and the states exact. Only tests of the deleted files went. |
| Cure D: the operator of `ferro faults` accepts a salvage | As strict. It excuses what a wiped disk did, and a mark without damage fails the run. |
| Cure A: the one-node model takes the node's remainders | Stricter. It takes their grouping on trust, and holds each acknowledged transaction to a new check. |
| Cure F: tests of dated blocks now make their blocks after the cut | **Looser, as the promise is.** A block that is made during a cut used to cost a rung, and a test now says that it costs none. |
| Attackers' smallest transactions have 65 bytes | As strict. The refusal of 64 bytes had disarmed three attacks. |
| The simulator's silent relays dial every builder, and in `withhold` have the shortest links | Stricter |
| The simulator does not miss a package that a pool's own dry run refuses for fee | As strict as at 070efa2. It no longer asks for one that only its siblings pay for. |
| The case of a heavy reorganization makes one more block before it reads its ladder | Looser in the same way as cure F's other tests |
| Tests of backups follow snapshots | Read only in outline. No test of that file was removed. A restore is no longer checked for the order of its records, only a refill. |
| The checks' own four excuses, in a separate model review: a rung between two readings, error -8 for a spent rung, a child that confirmed during its repeat, a package ahead of its rival | The first three excuse only orders that the specification allows. The last is **looser**: just after a heal, it would also pass a false receipt from a builder that holds the rival. |

## The promise check

    python3 tests/outside/promises/promise_check.py --profile PROFILE --seed SEED --seconds SECONDS

| Commit | Profile | Seed | Seconds | Faults | Acknowledged | Load | Broken | Why |
|---|---|--:|--:|--:|--:|--:|---|---|
| 070efa2, release | `mixed` | 4501 | 30 | 15 | 13,081 | | **B2, S42** | Before cure A. B2 was the check's: error -8 for a ladder |
| 8604c18 | `mixed` | 4511 | 40 | 18 | 18,612 | 31 | **S10, S42, S27** | Before cures A and B, and before ephemeral dust |
| 8604c18 | `cut-off` | 4512 | 15 | 1 | 11,301 | 23 | **R7, S10, S42, S26, S27, E3** | The same. S26 and E3 were the check's: a rung between two readings |
| 9675533 | `damage` | 4521 | 40 | 14 | 16,254 | 54 | **S42, S27, S33** | Before cures A and B. S33: a false quote |
| before ad8bfb7 | `group` | 4531 | 40 | 16 | 11,502 | 36 | **S27, S33, E1** | Before cure B. S33: a false quote. E1: a parked record |
| 336bcff | `mixed` | 4541 | 50 | 18 | 21,125 | 41 | **S27, S33** | Before cure B. S33: a false quote |
| 336bcff | `group-of-five` | 4542 | 50 | 25 | 19,647 | 77 | **S27** | Before cure B |
| 336bcff | `scarce` | 4543 | 50 | 24 | 14,675 | 86 | **S42, S27** | S42: a remainder that is refused whole. S27: before cure B |
| 8e015ea | `group` | 4554 | 60 | 25 | 17,640 | 106 | **S33, E1** | A false quote, and a parked record |
| 8e015ea | `island` | 4557 | 60 | 9 | 11,773 | 91 | **S33** | A false quote |
| 8e015ea | `disks` | 4558 | 60 | 32 | 24,769 | 94 | **S33** | A false quote |
| 8e015ea | `cut-off` | 4551 | 20 | 1 | 13,244 | 94 | **S33, E3** | A false quote. E3 was the check's: a package ahead of its rival |
| 8e015ea | `gossip` | 4555 | 60 | 17 | 23,096 | 91 | **S33** | A false quote |
| 8e015ea | `pruned` | 4556 | 60 | 3 | 25,405 | 95 | **S33** | A false quote |
| 8e015ea | `mixed` | 4552 | 60 | 22 | 23,114 | 93 | held |  |
| 8e015ea | `floors` | 4559 | 60 | 7 | 16,624 | 129 | **S33** | A false quote |
| 8e015ea | `cold` | 4553 | 60 | 7 | 22,538 | 85 | held |  |
| 8e015ea | `timer` | 4561 | 60 | 23 | 21,723 | 192 | held |  |
| 8e015ea | `damage` | 4564 | 60 | 21 | 26,008 | 221 | **S33** | A false quote |
| 8e015ea | `gossip+floors` | 4565 | 60 | 11 | 14,901 | 85 | **S33** | A false quote |
| 8e015ea | `gateway` | 4562 | 60 | 26 | 22,872 | 71 | **S33** | A false quote |
| 8e015ea | `group-of-five` | 4566 | 60 | 24 | 22,440 | 93 | **S33** | A false quote |
| 8e015ea | `quota` | 4563 | 60 | 26 | 17,610 | 74 | **S33** | A false quote |
| 2042744 | `scarce` | 4571 | 60 | 25 | 16,127 | 51 | held |  |
| 2042744 | `group` | 4572 | 60 | 30 | 25,455 | 48 | held |  |
| 2042744 | `calm` | 4573 | 60 | 0 | 25,036 | 48 | held |  |
| 2042744, release | `reorg` | 4574 | 60 | 8 | 181,086 | 106 | held |  |
| 2042744, release | `builders` | 4575 | 60 | 5 | 152,731 | 31 | held |  |
| 2042744, release | `stacked` | 4576 | 60 | 8 | 166,227 | 43 | held |  |
| c4d803f | `group-of-five` | 4811 | 60 | 23 | 14,708 | 46 | held |  |
| c4d803f | `group` | 4801 | 60 | 25 | 17,281 | 38 | held |  |
| c4d803f | `scarce` | 4812 | 60 | 26 | 16,957 | 43 | held |  |
| c4d803f | `mixed` | 4802 | 60 | 30 | 24,936 | 36 | held |  |
| c4d803f | `cut-off` | 4820 | 20 | 1 | 13,286 | 36 | **S26, E3** | A remainder with its ancestor's receipt |
| c4d803f | `island` | 4813 | 60 | 9 | 11,644 | 27 | held |  |
| c4d803f | `gateway` | 4821 | 60 | 27 | 20,272 | 22 | held |  |
| c4d803f | `gossip+floors` | 4803 | 60 | 8 | 14,596 | 40 | held |  |
| c4d803f | `damage` | 4814 | 60 | 21 | 25,201 | 36 | held |  |
| c4d803f | `disks` | 4822 | 60 | 27 | 22,733 | 33 | held |  |
| c4d803f | `cold` | 4804 | 60 | 5 | 20,759 | 46 | held |  |
| c4d803f | `quota` | 4815 | 60 | 31 | 15,912 | 45 | held |  |
| c4d803f | `gossip` | 4823 | 60 | 15 | 26,002 | 37 | held |  |
| c4d803f | `timer` | 4805 | 60 | 25 | 26,495 | 27 | held |  |
| c4d803f | `floors` | 4816 | 60 | 6 | 14,099 | 23 | held |  |
| c4d803f | `pruned` | 4824 | 60 | 8 | 27,370 | 14 | held |  |
| c4d803f | `calm` | 4806 | 60 | 0 | 24,944 | 12 | held |  |
| 8506af8 | `group` | 5002 | 60 | 22 | 15,742 | 32 | held |  |
| 8506af8 | `mixed` | 5003 | 45 | 23 | 16,946 | 17 | held |  |
| 8506af8 | `cut-off` | 5001 | 20 | 1 | 13,283 | 12 | held |  |

`ferro faults --nodes 4 --rate 100 --seconds 20 --seed 4502` on 070efa2 gave 267 of `offers/dropped`. It also gave two of `events`, which were the check's: it had asked by a parent that two records shared.

## Linearizability

    unshare -n ferro faults --gateway --nodes 4 --builders 1 --group 3 --fronted 3 --copies 2 --channels 200 --block-interval 0 --rate 0 \
        --seconds 30 --silence-ms 1200 --gap-ms 500 --untimed --seed SEED --wide PARTS --dir DIR

Each run draws from kills, pauses, partitions, isolation, full, emptied and rolled-back disks, and `amnesia`, two at a time. One call in ten to a member is late or lost,
and one of the two gateways is killed again and again. The first runs, and those with a planted fault, had 25 s. The planted fault makes a restarted member trust its own disk.

| Commit | Members | Seed | Parts | Faults | Calls | Channels | Not linearizable | Why |
|---|--:|--:|---|--:|--:|--:|--:|---|
| before cure A | 1 | 1 | `reorgs` | 20 | 9,307 | 310 | **1** | A cheaper bump after a start |
| 070efa2, release, no group | 3 | 1 | `reorgs,clocks` | 28 | 6,043 | 376 | **3** | Short bumps and old listings |
| 070efa2, release, no group | 3 | 4601 | none, at 3,000 tx/s and with no mishaps | 3 | 513,637 | 100,497 | 0 | |
| before ad8bfb7 | 3 | 4611 | `clocks,reorgs,reads` | 26 | 10,519 | 516 | **7** | Listings |
| before ad8bfb7 | 5 | 4612 | `clocks,reorgs` | 35 | 15,801 | 634 | **6** | Listings |
| before ad8bfb7, planted | 5 | 4614 | none | 31 | 13,883 | 246 | **15** | The planted fault |
| before ad8bfb7, planted | 3 | 4613 | none | 27 | 9,271 | 247 | **60** | The planted fault |
| 336bcff | 5 | 4616 | `clocks,reorgs,backups` | 33 | 11,236 | 453 | 0 |  |
| 336bcff | 3 | 4615 | `clocks,reorgs,backups,reads` | 28 | 9,259 | 521 | 0 |  |
| 336bcff | 3 | 4617 | `clocks,reorgs,backups,stale-node` | 19 | 5,121 | 376 | 0 |  |
| 336bcff | 5 | 4627 | `clocks,reorgs,backups` | 32 | 15,694 | 650 | 0 |  |
| 336bcff | 3 | 4618 | `clocks,reorgs,backups,stale-node` | 28 | 5,102 | 331 | 0 |  |
| 336bcff | 5 | 4628 | `clocks,reorgs,backups` | 33 | 10,779 | 433 | 0 |  |
| 336bcff | 3 | 4619 | `clocks,reorgs,backups,stale-node` | 22 | 4,703 | 306 | 0 |  |
| 336bcff | 5 | 4629 | `clocks,reorgs,backups` | 33 | 11,129 | 441 | **1** | A listing |
| 336bcff | 1 | 4620 | `reorgs --kinds kill` | 46 | 10,195 | 562 | 0 |  |
| 8e015ea | 3 | 4631 | `clocks,reorgs,backups,reads` | 26 | 7,821 | 482 | 0 |  |
| 8e015ea | 5 | 4641 | `clocks,reorgs,backups,stale-node` | 35 | 6,853 | 400 | 0 |  |
| 8e015ea | 3 | 4632 | `clocks,reorgs,backups,reads` | 32 | 8,255 | 442 | 0 |  |
| 8e015ea | 5 | 4642 | `clocks,reorgs,backups,stale-node` | 28 | 7,198 | 359 | 0 |  |
| 8e015ea | 3 | 4633 | `clocks,reorgs,backups,reads` | 30 | 10,010 | 520 | 0 |  |
| 8e015ea | 5 | 4643 | `clocks,reorgs,backups,stale-node` | 28 | 6,437 | 378 | 0 |  |
| 8e015ea | 3 | 4634 | `clocks,reorgs,backups,reads` | 21 | 9,130 | 525 | 0 |  |
| 8e015ea | 5 | 4644 | `clocks,reorgs,backups,stale-node` | 18 | 10,276 | 546 | 0 |  |
| 2042744 | 5 | 4661 | `clocks,reorgs,backups,reads` | 31 | 13,196 | 508 | 0 |  |
| 2042744 | 3 | 4651 | `clocks,reorgs,backups,stale-node` | 11 | 7,647 | 450 | 0 |  |
| 2042744 | 5 | 4662 | `clocks,reorgs,backups,reads` | 38 | 13,767 | 582 | 0 |  |
| 2042744 | 5 | 4663 | `clocks,reorgs,backups,reads` | 38 | 15,688 | 669 | 0 |  |
| 2042744 | 3 | 4652 | `clocks,reorgs,backups,stale-node` | 25 | 5,959 | 421 | 0 |  |
| 2042744 | 5 | 4664 | `clocks,reorgs,backups,reads` | 31 | 12,742 | 543 | 0 |  |
| 2042744 | 3 | 4653 | `clocks,reorgs,backups,stale-node` | 23 | 5,284 | 360 | 0 |  |
| 2042744 | 5 | 4665 | `clocks,reorgs,backups,reads` | 34 | 11,901 | 533 | 0 |  |
| 2042744 | 3 | 4654 | `clocks,reorgs,backups,stale-node` | 14 | 8,432 | 513 | 0 |  |
| 2042744 | 1 | 4655 | `reorgs` | 23 | 11,801 | 440 | **2** | The check's: a repeat of a confirmed child |
| 2042744 | 3 | 4671 | `clocks,reorgs,backups,reads` | 30 | 11,035 | 493 | **1** | The same |
| 2042744 | 3 | 4672 | `clocks,reorgs,backups,reads` | 31 | 11,344 | 522 | 0 |  |
| 2042744 | 5 | 4681 | `clocks,reorgs,backups,stale-node` | 28 | 9,492 | 490 | 0 |  |
| 2042744 | 3 | 4673 | `clocks,reorgs,backups,reads` | 26 | 9,529 | 328 | 0 |  |
| 2042744 | 3 | 4674 | `clocks,reorgs,backups,reads` | 32 | 10,073 | 445 | 0 |  |
| 2042744 | 5 | 4682 | `clocks,reorgs,backups,stale-node` | 38 | 9,515 | 489 | 0 |  |
| 2042744 | 5 | 4683 | `clocks,reorgs,backups,stale-node` | 26 | 9,890 | 501 | 0 |  |
| 2042744 | 5 | 4684 | `clocks,reorgs,backups,stale-node` | 25 | 6,895 | 368 | 0 |  |
| 13f771c, planted | 3 | 4701 | `clocks,reorgs` | 29 | 7,759 | 470 | 0 | **The planted fault passed**: this seed drew no amnesia |
| 13f771c, planted | 3 | 4702 | `clocks,reorgs` | 25 | 7,523 | 410 | **108** | The planted fault |
| 13f771c, planted | 5 | 4704 | `clocks,reorgs` | 18 | 13,314 | 528 | **100** | The planted fault |
| 13f771c, planted | 3 | 4703 | `clocks,reorgs` | 27 | 8,218 | 425 | **99** | The planted fault |
| c4d803f | 3 | 4900 | `clocks,reorgs,backups,reads` | 14 | 5,359 | 363 | 0 |  |
| c4d803f | 5 | 4927 | `clocks,reorgs,backups,stale-node` | 7 | 7,033 | 418 | 0 |  |
| c4d803f | 3 | 4914 | `clocks,reorgs,backups,stale-node` | 6 | 6,135 | 404 | 0 |  |
| c4d803f | 5 | 4901 | `clocks,reorgs,backups,reads` | 27 | 9,027 | 457 | 0 |  |
| c4d803f | 3 | 4928 | `clocks,reorgs,backups,reads` | 15 | 9,325 | 530 | 0 |  |
| c4d803f | 5 | 4929 | `clocks,reorgs,backups,reads` | 23 | 9,778 | 445 | 0 |  |
| c4d803f | 5 | 4915 | `clocks,reorgs,backups,stale-node` | 18 | 7,017 | 367 | 0 |  |
| c4d803f | 3 | 4902 | `clocks,reorgs,backups,stale-node` | 17 | 6,055 | 379 | 0 |  |
| c4d803f | 3 | 4916 | `clocks,reorgs,backups,reads` | 27 | 7,498 | 360 | 0 |  |
| c4d803f | 3 | 4930 | `clocks,reorgs,backups,stale-node` | 6 | 8,644 | 535 | 0 |  |
| c4d803f | 5 | 4917 | `clocks,reorgs,backups,reads` | 35 | 13,074 | 589 | 0 |  |
| c4d803f | 5 | 4903 | `clocks,reorgs,backups,stale-node` | 20 | 6,097 | 332 | 0 |  |
| c4d803f | 3 | 4904 | `clocks,reorgs,backups,reads` | 19 | 10,379 | 558 | 0 |  |
| c4d803f | 5 | 4931 | `clocks,reorgs,backups,stale-node` | 36 | 8,502 | 455 | 0 |  |
| c4d803f | 3 | 4918 | `clocks,reorgs,backups,stale-node` | 24 | 4,848 | 358 | 0 |  |
| c4d803f | 5 | 4905 | `clocks,reorgs,backups,reads` | 31 | 12,952 | 517 | 0 |  |
| c4d803f | 3 | 4932 | `clocks,reorgs,backups,reads` | 27 | 5,641 | 378 | 0 |  |
| c4d803f | 3 | 4906 | `clocks,reorgs,backups,stale-node` | 15 | 6,083 | 383 | 0 |  |
| c4d803f | 5 | 4933 | `clocks,reorgs,backups,reads` | 29 | 8,500 | 403 | 0 |  |
| c4d803f | 5 | 4919 | `clocks,reorgs,backups,stale-node` | 7 | 8,682 | 453 | 0 |  |
| c4d803f | 3 | 4920 | `clocks,reorgs,backups,reads` | 25 | 10,479 | 513 | 0 |  |
| c4d803f | 5 | 4907 | `clocks,reorgs,backups,stale-node` | 14 | 8,428 | 460 | 0 |  |
| c4d803f | 3 | 4934 | `clocks,reorgs,backups,stale-node` | 8 | 6,854 | 419 | 0 |  |
| c4d803f | 5 | 4921 | `clocks,reorgs,backups,reads` | 27 | 6,993 | 323 | 0 |  |
| c4d803f | 3 | 4908 | `clocks,reorgs,backups,reads` | 21 | 6,237 | 368 | 0 |  |
| c4d803f | 3 | 4922 | `clocks,reorgs,backups,stale-node` | 19 | 5,777 | 377 | 0 |  |
| c4d803f | 5 | 4935 | `clocks,reorgs,backups,stale-node` | 8 | 7,711 | 371 | **1** | A cheaper bump during a reorganization |
| c4d803f | 5 | 4909 | `clocks,reorgs,backups,reads` | 29 | 10,363 | 475 | 0 |  |
| c4d803f | 3 | 4936 | `clocks,reorgs,backups,reads` | 20 | 7,547 | 396 | 0 |  |
| c4d803f | 5 | 4923 | `clocks,reorgs,backups,stale-node` | 11 | 8,574 | 350 | 0 |  |
| c4d803f | 3 | 4910 | `clocks,reorgs,backups,stale-node` | 4 | 7,124 | 412 | 0 |  |
| c4d803f | 5 | 4937 | `clocks,reorgs,backups,reads` | 30 | 12,584 | 538 | 0 |  |
| c4d803f | 3 | 4924 | `clocks,reorgs,backups,reads` | 31 | 6,660 | 490 | 0 |  |
| c4d803f | 3 | 4938 | `clocks,reorgs,backups,stale-node` | 12 | 5,444 | 408 | 0 |  |
| c4d803f | 5 | 4925 | `clocks,reorgs,backups,reads` | 31 | 11,151 | 584 | 0 |  |
| c4d803f | 5 | 4911 | `clocks,reorgs,backups,stale-node` | 7 | 8,647 | 448 | 0 |  |
| c4d803f | 3 | 4912 | `clocks,reorgs,backups,reads` | 28 | 8,296 | 453 | 0 |  |
| c4d803f | 5 | 4939 | `clocks,reorgs,backups,stale-node` | 16 | 7,819 | 442 | 0 |  |
| c4d803f | 3 | 4926 | `clocks,reorgs,backups,stale-node` | 20 | 4,385 | 353 | 0 |  |
| c4d803f | 5 | 4913 | `clocks,reorgs,backups,reads` | 31 | 12,526 | 489 | 0 |  |
| 8506af8 | 3 | 5010 | `clocks,reorgs,backups,reads` | 18 | 6,686 | 350 | 0 |  |
| 8506af8 | 5 | 5015 | `clocks,reorgs,backups,reads` | 32 | 8,855 | 416 | 0 |  |
| 8506af8 | 3 | 5016 | `clocks,reorgs,backups,reads` | 18 | 8,591 | 429 | 0 |  |
| 8506af8 | 5 | 5011 | `clocks,reorgs,backups,reads` | 36 | 14,176 | 578 | 0 |  |
| 8506af8 | 5 | 5017 | `clocks,reorgs,backups,reads` | 33 | 14,484 | 488 | 0 |  |
| 8506af8 | 3 | 5012 | `clocks,reorgs,backups,reads` | 27 | 10,603 | 409 | 0 |  |
| 8506af8 | 3 | 5018 | `clocks,reorgs,backups,reads` | 27 | 9,712 | 567 | 0 |  |
| 8506af8 | 5 | 5013 | `clocks,reorgs,backups,reads` | 32 | 11,452 | 417 | 0 |  |
| 8506af8 | 5 | 5019 | `clocks,reorgs,backups,reads` | 28 | 12,640 | 553 | 0 |  |
| 8506af8 | 3 | 5014 | `clocks,reorgs,backups,reads` | 27 | 11,105 | 515 | 0 |  |

## The calm benchmark

One run of `ferro bench --seed 4701` at a2f9858, with the profile of 070efa2, while other checks loaded the machine. It passed, as did `ferro demo`. Rescues had a p99 of 0.178 s, and payments of 0.99 s.
A relay spent 28.6 µs on a transaction and a builder 55.6, against 26 and 46 to 49 [before](cost-of-the-fixes.md). The runs were not alternated, so that difference is not measured.

## The hostile benchmark

One run of `ferro bench --hostile --seed 4705` at a2f9858, on 32 idle cores, passed: nothing was late or wrong. The worst p99 was 2.45 s by courier, 2.42 s by gossip alone and 3.83 s by `sendrawtransaction`.

## All light profiles at once, at 8506af8

The 17 profiles ran side by side on 32 cores, with seeds 4711 to 4727 in the order of their names, for 60 s each. Sixteen held. `cut-off`, seed 4713, was given 20 s, had not ended
when the command's limit of 200 s stopped it, and so has no verdict. It was not run again.
