# The promise check and linearizability, on the cures and the group

These checks were made apart from the code that they judge. Every run is here, and none was repeated for a pass. [The checks' own changes](../linearizability.md) are listed apart.

Builds were of the dev profile unless marked, and data was in memory, so no run shows a missing sync. Up to three runs shared five cores of a 32-core machine.
*Load* is that machine's load average as the run ended.

## What they found

| Finding | Shown by | Outcome |
|---|---|---|
| A lone node acknowledged a cheaper bump just after a start | Linearizability | [Fixed](../bugs/cheaper-bump-passes-after-a-start.md) |
| A member that had no leader listed its old records, with no label | Linearizability | Fixed: it is -28 |
| One page of `listpackages` had neither record of a bump that was under way | Linearizability | Fixed |
| A remainder with a child that pays too little was refused whole, so its parent never confirmed | S42 | Fixed: it is offered in pieces |
| A transaction with ephemeral dust got a quote that paying turned into `dust` | S33 | Fixed: it gets none |
| A parked record that was dropped had no `ended` event | E1 | Fixed |

## Changed tests that were checked

| Change | Verdict |
|---|---|
| Cure C: tests of sketches and pruned spends now expect `unknown` | As strict. The scenarios are the same, and the states exact. Only tests of the deleted files went. |
| Cure D: the operator of `ferro faults` accepts a salvage | As strict. It excuses what a wiped disk did, and a mark without damage fails the run. |
| Cure A: the one-node model takes the node's remainders | Stricter. It takes their grouping on trust, and holds each acknowledged transaction to a new check. |
| Cure F: tests of dated blocks now make their blocks after the cut | **Looser, as the promise is.** A block that is made during a cut used to cost a rung, and a test now says that it costs none. |
| Attackers' smallest transactions have 65 bytes | As strict. The refusal of 64 bytes had disarmed three attacks. |
| The simulator's silent relays dial every builder | Stricter |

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
