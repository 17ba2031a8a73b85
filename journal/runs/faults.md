# Runs under faults

[Testing](../../docs/testing.md#faults) has the method.

## At d3cee21

After the courier began to offer a parcel again when a floor falls, a separate check made 25 real runs (`070efa2:results/faults/d3cee21`) with `tools/campaign`, new seeds and scarce blocks, five at a time on 20 busy cores, 7 of them at 3,000 tx/s.
They had 590 faults and 1,664,041 acknowledged submissions: **no acknowledged record was lost**, 24 passed, seed 3545 had one `rescues/outrun`, and none was dropped or repeated.
The black-box cases pass, and four attacks on the courier and the floor are withstood (`070efa2:results/faults/d3cee21/outside-scripts.txt`).

## At 9bfe2af

After the fix of the index (30d5c34), a separate check made 40 real runs (`070efa2:results/faults/9bfe2af`) with `tools/campaign` and new seeds, up to five at a time on 20 busy cores. Four in five had little but faults of disks and restarts.
They had 1,590 faults and 3,782,884 acknowledged submissions. **No acknowledged record was lost.** 33 passed, 2 had only `rescues/outrun`, and **5 failed in other ways**. None was dropped or repeated.
We traced the cases that the reports quote. None points to the index, and each is of a kind that is described below. The black-box cases pass, and old directories open (`070efa2:results/faults/9bfe2af/outside-scripts.txt`).

| Seed | Failed | Why |
|---|---|---|
| 3424 | `delivery/late`: 548, up to 70 s. `rescues/passed-over`: 46 | Every relay kept two blocks. One builder's chain was damaged, and the other restarted with a full disk and without its last blocks. Both answered -28 for 60 s, and built on from height 20. Three relays stayed on the lost branch, where these rescues were confirmed, until it was overtaken. |
| 3429 | `delivery/late`: 9, up to 62 s | Every relay kept two blocks. A builder with a full disk made four while the other was isolated, and then restarted without them. Nobody could supply that branch, and no block came for over 60 s. |
| 3439 | `delivery/late`: 16, up to 31 s. `rescues/passed-over`: 2 | As 3329 and 2754. The builders were isolated in turn, and the pruned relays could not carry the branch. At the heal one made three blocks at once. |
| 3430, 3435 | `rescues/restarted-builder`: 10 and 15 | As 2771. A builder was isolated as its restart ended, and the wallet's node then lost its disk. |

## At 8b735b2

A check apart from the node's code made 95 runs of a release build, four at a time on 16 cores of a busy machine. They had 2,659 faults and 7,039,439 acknowledged
submissions. **No acknowledged record was lost.** 70 runs passed, 19 had only `rescues/outrun`, and **6 failed in other ways**. The check began on two earlier commits, and found a bug for each to fix.
No run was dropped, and the machine never stood still for 0.3 s. Up to four runs were under way each time that the program was replaced, so their restarted nodes may have been of the next commit.
A report quotes three cases of a failure, and those are what we traced.

    tools/campaign FERRO DIR SEED SEED FLAGS      # each judgement has its flags on its first line

| Commit | Runs | Faults | Acknowledged | Eligible | Never cut off | Late by its clock | Slowest by its clock, s | Missed deadlines | With no excuse | Seeds that failed otherwise |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `464c632` | 34 | 966 | 2,592,910 | 56,802 | 48% | 0 | 6.5 | 3,004 | 265 | 2735 |
| `42f53de` | 26 | 726 | 1,690,752 | 43,601 | 45% | 0 | 5.8 | 2,316 | 127 | 2754, 2907, 2919, 2926 |
| `8b735b2` | 95 | 2,659 | 7,039,439 | 159,777 | 49% | 977 | 53.1 | 8,618 | 763 | 2771, 2796, 2797, 2810, 2929, 2935 |
| `508bba0` | 30 | 955 | 2,168,135 | 52,516 | 48% | 1 | 50.1 | 2,769 | 120 | 3325, 3329 |

| At `8b735b2` | Runs | Faults | Acknowledged | Eligible | Never cut off | Late by its clock | Slowest by its clock, s | Missed deadlines | With no excuse | Seeds that failed otherwise |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 3,000 tx/s | 5 | 117 | 829,343 | 9,030 | 49% | 0 | 2.1 | 350 | 1 |  |
| 3,000 tx/s, 20 MB of blocks kept | 5 | 102 | 858,435 | 9,023 | 44% | 0 | 2.5 | 715 | 6 | 2771 |
| 3,000 tx/s, ECDSA | 6 | 107 | 1,030,568 | 10,557 | 53% | 11 | 13.2 | 620 | 0 | 2935 |
| 3,000 tx/s, disks and reorganizations | 5 | 149 | 835,702 | 8,950 | 39% | 0 | 8.1 | 339 | 13 | 2797 |
| 3,000 tx/s, scarce | 5 | 117 | 601,253 | 8,625 | 49% | 0 | 1.1 | 331 | 0 |  |
| 1,000 tx/s, ECDSA, scarce | 5 | 112 | 291,211 | 8,474 | 53% | 0 | 7.0 | 176 | 7 |  |
| 1,000 tx/s, disks and reorganizations, scarce | 5 | 153 | 282,005 | 8,551 | 42% | 0 | 7.7 | 213 | 1 |  |
| 1,000 tx/s, disks and reorganizations, two blocks kept, scarce | 4 | 84 | 232,557 | 6,877 | 26% | 0 | 1.4 | 582 | 4 | 2810 |
| 1,000 tx/s, pauses | 5 | 406 | 292,464 | 8,725 | 98% | 0 | 0.7 | 0 | 0 |  |
| 1,000 tx/s, records end, scarce | 5 | 125 | 292,916 | 8,522 | 50% | 0 | 2.4 | 351 | 23 | 2796 |
| 1,000 tx/s, world | 5 | 144 | 297,449 | 8,840 | 47% | 0 | 2.2 | 664 | 88 |  |
| 500 tx/s, no handshakes | 5 | 113 | 158,494 | 8,743 | 100% | 0 | 0.5 | 0 | 0 |  |
| 500 tx/s, records end, pruned | 4 | 136 | 189,186 | 10,596 | 50% | 0 | 3.3 | 677 | 1 |  |
| 500 tx/s, tiny pools | 5 | 121 | 143,778 | 7,956 | 50% | 0 | 1.1 | 369 | 0 |  |
| 500 tx/s, two blocks kept | 4 | 80 | 125,073 | 7,029 | 47% | 966 | 53.1 | 307 | 93 | 2929 |
| 500 tx/s, world, no courier | 6 | 200 | 186,653 | 10,345 | 28% | 0 | 5.9 | 1,016 | 290 |  |
| 500 tx/s, world, no courier, pauses | 5 | 124 | 159,494 | 8,824 | 21% | 0 | 2.4 | 934 | 41 |  |
| 500 tx/s, world, no courier, scarce | 6 | 187 | 188,980 | 10,110 | 35% | 0 | 6.1 | 974 | 195 |  |
| 300 tx/s, tiny quota, untimed | 5 | 82 | 43,878 | | | | | | |  |

Seeds 421 and 622, which had failed by a paused builder, no longer do. Of the 640 rescues that were `outrun` at `8b735b2`, 526 went by gossip alone across the world, 88 by courier across it, and 26 with no delay on the links.

### Three bugs in the node

| Found by | What happened | Fixed in |
|---|---|---|
| A case that pauses an idle builder | It went by how late its timer came, and an idle one sleeps for up to a second. It missed 6 of 8 pauses of 1.1 s, and made its block without a payment that a relay had offered. It now misses none of 32. | `42f53de` |
| Seed 2735, `events` | An import was told as `saved`, which means pooled. A status in the 28 ms before its turn said `waiting`, and no event did. | `8b735b2` |
| Seed 2810, `tips` | Four pruned relays started over together, and the builder that they could reach was killed after 5 of 22 blocks. Each saw another at its own tip, took the other headers for a bluff, and **answered from height 5** for 1.5 s. It had shown 21. | `508bba0` |

Real runs do not repeat exactly, so each fix has a test on virtual time. For the third we also killed a real builder while three relays fetched its chain again. Some relay answered from a lower tip in 5 of 8 rounds,
and in 0 of 32 with the fix, in a debug build. The judge saw that bug only by luck: the restart was too quick for it to notice, so it took two processes for one.

At `508bba0` seed 2810 passes, and so do the black-box cases, the attacks and the old directories (`070efa2:results/faults/508bba0/outside-scripts.txt`), with 0 of 8 such rounds.
Its other runs have new seeds, so the failures below are no less possible there. Two of them are its own.

### Time that the node really lost

None of these is fixed.

| Seed | Failed | Why |
|---|---|---|
| 2935 | `delivery/late`: 11 payments, up to 13.2 s | A partition held back 8 s of traffic at 3,000 tx/s with real signatures. Then a builder restarted twice, and an eighth of all packets were lost for 9 s. The backlog crossed best first. These paid 3 to 8 sat/vB, and came within 0.8 s of the end of the loss. No rescue was late. |
| 2907, 2797 | `rescues/restarted-builder`: 2 and 6 | A restarted builder waits for the *best* of its peers' pools. Its first block had 73% and 90% as many transactions as the other builder's, and lacked the cheapest. With ample blocks a rescue can be among those: these paid 2 to 3 sat/vB. |
| 2929 | `delivery/late`: 966 packages, up to 53 s. `rescues/restarted-builder`: 92 | Every relay kept two blocks. One builder's disk was emptied and the other's chain damaged, so **no whole copy of the chain was left**. Both answered -28 for over a minute, and then one built on from height 3. No record was lost. |
| 3325, at `508bba0` | `tips`: two nodes never answered again | The same with 24 blocks kept, but the builder with the damaged block ran on, and warned. Two emptied nodes could get that block from nobody, and answered -28 for the remaining 229 s: each new header renews their wait. |

### Misses that the judge names harshly

We gave it no new excuse, so these count as failures.

| Seed | Failed | Why |
|---|---|---|
| 2771, 2796 | `rescues/restarted-builder`: 2 and 23 | A builder was isolated 8 and 13 ms after the first answer of its restart, and made the winning blocks alone. The judge counts a package as cut off only through its wallet's node, and we had taken that node's disk. The rescues of 2907 and 2797 had lost theirs too. |
| 2754, 2926 | `rescues/passed-over`: 1 and 3 | In a partition, a builder was shown a better branch that its relays had pruned, and made no block for 30 s or more. It waits 60 s from the last new header. The orders for blocks timed out but stayed queued, and made three to five in about 0.15 s at the heal. These rescues were sent just then. That is the race of `outrun`, but an order with no answer is not recorded. |
| 3329, at `508bba0` | `delivery/late`: one payment, 50 s. `gates`: 14 | The payment confirmed at one builder, and its node lost its disk. Five splits in a row kept the builders apart for 51 s, and the relays between them kept two blocks. The 14 are right answers of -28 from a relay that started over, too quickly for the benchmark to see it go. |

**The judge was wrong once.** In seed 2919 it blamed 193 `storage-failed` on a node whose quota of 400,000 bytes was full. It counted a record's ancestors by their depth at the refusal, which gave 335,612 bytes.
As they were saved they took 404,338. It now goes by the tips at the saving, and a model review checked that. The same record (`070efa2:results/faults/42f53de/2919-judged-again.txt`) passes, and fails if the quota is said to be 5% larger.

### Beside those runs

All of this was real, and at `8b735b2` (`070efa2:results/faults/8b735b2/outside-scripts.txt`).

- 5 runs of `--gateway` broke no promise in 95,789 calls.
- Both sets of black-box cases and 16 runs of 11 attack scripts passed. One of the attacks only measures.
- Four nodes of e160449 were killed and started as the new program, with three seeds. Blocks, coins and records read the same, and they then followed three reorganizations of 11 blocks, two with kills.
  A network that was half e160449 delivered everything and lost no link.

What was promised since `edc33df` had cases of its own:

| Promise | Seen |
|---|---|
| A relay with `chain.keep_bytes` starts over, and keeps its records | In 12 reorganizations below its blocks, 8 of them with a kill, it kept all 1,035. It showed only the old tip, the new one, or -28. |
| A builder waits after every pause, up to 2 s for all peers and 8 s for half | 1.0 s with none of three peers silent, 2.0 s with one, and 5.0 s with more. Its block had a rescue from behind a cut, after two pauses too. |
| A courier dials again after a second of silence | After 1.02 s. |
| It notices a vanished builder in 20 s if it has packages, and else in 80 | In 15.8 and 18.9 s, so the longer wait was not reached. At `464c632` the first took 20.8 s. |
| Status 408 means that nothing was run | Of 1,000 requests sent near the deadline, 471 got it and none of those was saved. The other 529 were answered and saved. |
| A ladder whose node was away pays no rung for a block that it missed | After 2 and 9 s it stood on the first rung that wins. It climbed with each later block, and kept its deadline. |

## From 406b07f to 06912dc

49 runs of real nodes in release builds, three or four at a time on a machine whose load was 16 to 125 on 32 cores. They had 1,263 faults and 3,638,360
acknowledged submissions. **No acknowledged record was lost, and no package was late except while it was cut off.** 5,007 of 56,087 rescues missed their
deadline, and **489 of those misses have no excuse**. 29 runs passed, 18 had only `rescues/outrun`, and **two failed as the last column says**.

| Commit | Seed | Run | Faults | Eligible | Never cut off | Over 10 s, all while cut off | Slowest by its clock, s | Missed deadlines | With no excuse | Other failures |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| `406b07f` | 203 | 3,000 tx/s, ECDSA | 20 | 1,815 | 39% | 59 | 7.7 | 131 | 0 |  |
| `406b07f` | 212 | 1,000 tx/s, records end, scarce | 24 | 1,734 | 52% | 0 | 0.7 | 89 | 0 |  |
| `406b07f` | 221 | 500 tx/s, world, no courier | 33 | 1,792 | 28% | 242 | 2.6 | 387 | 29 |  |
| `406b07f` | 261 | 300 tx/s, tiny quota, untimed | 12 |  |  |  |  |  |  |  |
| `406b07f` | 331 | 500 tx/s, tiny pools | 26 | 1,597 | 39% | 17 | 0.6 | 139 | 0 |  |
| `406b07f` | 371 | 1,000 tx/s, ECDSA | 21 | 1,766 | 36% | 0 | 1.3 | 175 | 0 |  |
| `406b07f` | 401 | 3,000 tx/s | 23 | 1,753 | 43% | 12 | 6.6 | 82 | 30 |  |
| `406b07f` | 402 | 3,000 tx/s, scarce | 20 | 1,671 | 50% | 0 | 1.4 | 31 | 0 |  |
| `406b07f` | 403 | 3,000 tx/s, ECDSA | 16 | 1,747 | 54% | 21 | 5.6 | 59 | 0 |  |
| `406b07f` | 405 | 1,000 tx/s, disks and reorganizations | 25 | 1,716 | 42% | 0 | 0.7 | 36 | 0 |  |
| `406b07f` | 406 | 1,000 tx/s, disks and reorganizations, scarce | 25 | 1,721 | 40% | 61 | 0.4 | 118 | 0 |  |
| `406b07f` | 407 | 500 tx/s, records end, pruned | 40 | 2,650 | 49% | 0 | 2.6 | 263 | 0 |  |
| `406b07f` | 411 | 1,000 tx/s, records end | 21 | 1,761 | 36% | 0 | 1.0 | 43 | 0 |  |
| `406b07f` | 421 | 500 tx/s, world, no courier | 29 | 1,720 | 18% | 98 | 1.3 | 235 | 19 | `rescues/restarted-builder` |
| `406b07f` | 422 | 500 tx/s, world, no courier, scarce | 22 | 1,793 | 33% | 161 | 1.8 | 195 | 2 |  |
| `406b07f` | 431 | 500 tx/s, tiny pools | 25 | 1,583 | 54% | 0 | 0.6 | 34 | 0 |  |
| `406b07f` | 441 | 200 tx/s, 144 real blocks, untimed | 60 |  |  |  |  |  |  |  |
| `406b07f` | 451 | 500 tx/s, no handshakes | 24 | 1,715 | 100% | 0 | 0.4 | 0 | 0 |  |
| `406b07f` | 461 | 300 tx/s, tiny quota, untimed | 17 |  |  |  |  |  |  |  |
| `406b07f` | 472 | 1,000 tx/s, ECDSA, scarce | 23 | 1,662 | 51% | 0 | 1.8 | 33 | 0 |  |
| `58c6e7d` | 221 | 500 tx/s, world, no courier | 32 | 1,789 | 26% | 180 | 1.8 | 303 | 21 |  |
| `58c6e7d` | 421 | 500 tx/s, world, no courier | 29 | 1,721 | 16% | 103 | 1.7 | 161 | 17 |  |
| `58c6e7d` | 423 | 500 tx/s, world, no courier | 32 | 1,796 | 32% | 15 | 2.0 | 75 | 2 |  |
| `58c6e7d` | 424 | 500 tx/s, world, no courier, scarce | 34 | 1,742 | 12% | 13 | 3.2 | 52 | 8 |  |
| `58c6e7d` | 425 | 500 tx/s, world, no courier, pauses | 22 | 1,709 | 17% | 150 | 1.9 | 385 | 50 |  |
| `58c6e7d` | 427 | 500 tx/s, world, no courier, pauses | 26 | 1,755 | 20% | 100 | 1.3 | 97 | 22 |  |
| `58c6e7d` | 481 | 3,000 tx/s | 22 | 1,815 | 58% | 0 | 6.1 | 39 | 0 |  |
| `58c6e7d` | 482 | 3,000 tx/s, scarce | 21 | 1,655 | 60% | 45 | 0.6 | 47 | 0 |  |
| `58c6e7d` | 483 | 3,000 tx/s, disks and reorganizations | 27 | 1,774 | 26% | 33 | 6.5 | 67 | 0 |  |
| `58c6e7d` | 485 | 1,000 tx/s, records end, pruned | 32 | 2,681 | 52% | 80 | 1.5 | 72 | 3 |  |
| `58c6e7d` | 486 | 1,000 tx/s, records end, scarce | 26 | 1,748 | 43% | 0 | 0.5 | 101 | 0 |  |
| `58c6e7d` | 487 | 500 tx/s, tiny pools | 23 | 1,592 | 57% | 10 | 1.1 | 40 | 28 |  |
| `58c6e7d` | 489 | 3,000 tx/s, ECDSA | 18 | 1,801 | 69% | 116 | 1.4 | 31 | 0 |  |
| `58c6e7d` | 492 | 1,000 tx/s, world, one link each, scarce | 19 | 1,714 | 44% | 82 | 4.2 | 67 | 0 |  |
| `3500134` | 203 | 3,000 tx/s, ECDSA | 24 | 1,814 | 39% | 3 | 3.6 | 120 | 0 |  |
| `3500134` | 601 | 3,000 tx/s | 21 | 1,769 | 49% | 8 | 4.1 | 83 | 0 |  |
| `3500134` | 602 | 3,000 tx/s, scarce | 27 | 1,713 | 60% | 0 | 1.0 | 68 | 2 |  |
| `3500134` | 603 | 2,000 tx/s, ECDSA, disks and reorganizations | 25 | 1,785 | 46% | 22 | 2.6 | 104 | 0 |  |
| `3500134` | 612 | 1,000 tx/s, records end, scarce | 27 | 1,723 | 62% | 0 | 0.6 | 11 | 0 |  |
| `3500134` | 621 | 500 tx/s, world, no courier | 31 | 1,755 | 28% | 0 | 1.8 | 211 | 62 |  |
| `3500134` | 622 | 500 tx/s, world, no courier, scarce | 30 | 1,695 | 33% | 46 | 1.5 | 111 | 50 | `rescues/restarted-builder` |
| `3500134` | 631 | 500 tx/s, tiny pools | 28 | 1,656 | 62% | 0 | 0.9 | 23 | 0 |  |
| `06912dc` | 421 | 500 tx/s, world, no courier | 29 | 1,721 | 18% | 124 | 2.4 | 129 | 86 |  |
| `06912dc` | 605 | 3,000 tx/s | 22 | 1,730 | 59% | 0 | 1.3 | 31 | 0 |  |
| `06912dc` | 606 | 3,000 tx/s, scarce | 23 | 1,729 | 51% | 0 | 1.2 | 44 | 1 |  |
| `06912dc` | 607 | 3,000 tx/s, ECDSA | 22 | 1,777 | 40% | 33 | 2.8 | 135 | 0 |  |
| `06912dc` | 622 | 500 tx/s, world, no courier, scarce | 29 | 1,702 | 38% | 19 | 1.8 | 64 | 1 |  |
| `06912dc` | 625 | 500 tx/s, world, no courier, pauses | 32 | 1,787 | 39% | 78 | 1.3 | 245 | 44 |  |
| `06912dc` | 633 | 500 tx/s, tiny pools | 24 | 1,554 | 61% | 0 | 1.1 | 41 | 12 |  |

- Seeds 203, 212, 221, 261, 331 and 371 had failed before, in other ways than `rescues/outrun`. None does now.
- Both failures were of [a builder that was paused](../last-failures.md#rescuesrestarted-builder-three-holes-in-one-wait). `58c6e7d` and `06912dc` fix them. Real runs do not repeat
  exactly, so each fix also has a test on virtual time.
- 5 runs of `--gateway` broke no promise in 91,674 calls.
- The black-box cases and 16 runs of 11 attack scripts passed at `406b07f`, `3500134` and `06912dc` (`070efa2:results/faults/06912dc/outside-scripts.txt`).
- Four nodes of e160449 were killed and started as the new program (`070efa2:results/faults/406b07f/upgrade.txt`). Their blocks, coins and records read the same. They then followed three reorganizations of 45 blocks, one
  across the old format and two with kills, while one relay pruned. A network that was half old and half new (`070efa2:results/faults/58c6e7d/mixed-versions.txt`) delivered everything and lost no link.
- `ferro sim faults --nodes 16` passed 400 seeds from 71000 at `d2006b7`, 200 from 72000 at `3500134`, and 100 from 73000 at `06912dc`.
- The short runs of `cargo test` failed twice in 100 on crowded cores, by [a mistake in the judge](../reviewing-the-checks.md#two-checks-that-were-wrong).

## At 4c01cf6 and 5fe7569

Twenty-one runs of real nodes in release builds, four at a time on one machine: 13 at `4c01cf6`, and 8 at `5fe7569`, after the one
fix that those called for. They had 546 faults and 1,377,372 acknowledged submissions. **No acknowledged record was lost, and no package was
late except while it was cut off.** 1,923 of 22,720 rescues missed their deadline, and **133 of those misses have no excuse**.
Three runs passed, ten had only `rescues/outrun` or `supersessions/conflicted`, and **eight failed as the last column says**.

| Commit | Seed | Run | Faults | Eligible | Never cut off | Over 10 s, all while cut off | Slowest by its clock, s | Missed deadlines | With no excuse | Other failures |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| `4c01cf6` | 201 | 3,000 tx/s | 24 | 1,795 | 48% | 0 | 1.1 | 84 | 0 |  |
| `4c01cf6` | 202 | 3,000 tx/s, scarce | 23 | 1,731 | 59% | 0 | 1.6 | 105 | 0 |  |
| `4c01cf6` | 203 | 3,000 tx/s, ECDSA | 23 | 1,814 | 44% | 3 | 2.3 | 209 | 0 | `supersessions/open` |
| `4c01cf6` | 211 | 1,000 tx/s, records end | 22 | 1,762 | 50% | 5 | 0.9 | 51 | 36 | `events` |
| `4c01cf6` | 212 | 1,000 tx/s, records end, scarce | 24 | 1,729 | 51% | 0 | 1.0 | 69 | 0 | `climbs` |
| `4c01cf6` | 213 | 1,000 tx/s, records end | 19 | 1,780 | 45% | 0 | 1.1 | 43 | 0 |  |
| `4c01cf6` | 221 | world, no courier | 34 | 1,790 | 29% | 360 | 1.5 | 390 | 62 | `rescues/restarted-builder` |
| `4c01cf6` | 222 | world, no courier, scarce | 36 | 1,669 | 46% | 22 | 6.0 | 113 | 0 |  |
| `4c01cf6` | 231 | tiny pools | 20 | 1,524 | 68% | 0 | 0.7 | 30 | 0 |  |
| `4c01cf6` | 241 | 259 blocks, untimed | 61 |  |  |  |  |  |  |  |
| `4c01cf6` | 251 | no handshakes | 28 | 1,732 | 100% | 0 | 0.5 | 0 | 0 |  |
| `4c01cf6` | 261 | tiny quota, untimed | 11 |  |  |  |  |  |  | `replies` |
| `4c01cf6` | 272 | ECDSA, scarce | 22 | 1,739 | 45% | 0 | 0.6 | 157 | 1 | `events` |
| `5fe7569` | 211 | 1,000 tx/s, records end | 22 | 1,762 | 50% | 5 | 0.8 | 68 | 13 |  |
| `5fe7569` | 272 | ECDSA, scarce | 22 | 1,740 | 45% | 0 | 0.9 | 118 | 0 |  |
| `5fe7569` | 301 | 3,000 tx/s | 26 | 1,770 | 53% | 1 | 1.2 | 89 | 0 |  |
| `5fe7569` | 302 | 3,000 tx/s, scarce | 22 | 1,684 | 41% | 0 | 3.2 | 33 | 0 |  |
| `5fe7569` | 312 | 1,000 tx/s, records end, scarce | 23 | 1,782 | 50% | 95 | 4.1 | 51 | 0 |  |
| `5fe7569` | 321 | world, no courier | 37 | 1,710 | 41% | 20 | 8.4 | 46 | 21 |  |
| `5fe7569` | 331 | tiny pools | 26 | 1,588 | 38% | 18 | 8.5 | 167 | 0 | `climbs` |
| `5fe7569` | 371 | 1,000 tx/s, ECDSA | 21 | 1,766 | 38% | 0 | 3.7 | 100 | 0 | `supersessions/open` |

- `events` was a bug. A repeat of a confirmed package was told as `saved`, which means pooled, with nothing after it. `5fe7569` fixes that.
- `replies` is what a quota of 400 kB should cause: the judge takes every `storage-failed` without a full disk for a failure, and has no
  setting for a quota. That run shows only that nothing else broke while 6,778 calls were turned away.
- The rate is 500 tx/s unless a row says otherwise, but 200 and 300 in the untimed runs. Only seed 241 saw records end after the real 144 blocks.

`070efa2:results/faults` has every judgement, with its command on the first line, and the runs of earlier commits and
[earlier forms of the judge](../one-excuse.md). `tools/campaign FERRO DIR FIRST LAST FLAGS` runs a range of seeds: odd ones with
ample blocks, even ones with scarce. At both commits, two sets of black-box cases and 16 runs of 11 attack scripts
all passed (`070efa2:results/faults/5fe7569/outside-scripts.txt`). They are not in this repository, and one of the attacks only measures.
[The journal](../reviewing-the-checks.md) has the review of the tests themselves.

## The gateway

Seeds 1 to 20 of the command above, real and on a busy machine, broke no promise in 319,071 calls on 37,626 channels, under 883
faults of which 134 lost a disk (raw output: `070efa2:results/gateway`).
They do not rule out the one way in which an ended ladder can come back.
[The journal](../gateway-check.md) has what the check found at first, and the planted bugs that it does and does not catch.
The runs on separate machines are in watchtower.md.

## On 16 machines

**At `85c5250`, and not repeated since.** Four regions, 90 to 280 ms apart, each had a builder and three relays, of an
ample network and of a scarce one, so each fault counts for both. In 320 s every region lost power in turn, and twice
all at once, which drops whatever was not synced. There were also partitions, slow disks, wrong clocks and lost packets.

| Blocks | Faults | Of them power cuts | Acknowledged | Lost | Within 10 s | Slower, but excused by a fault | Broken |
|---|--:|--:|--:|--:|--:|--:|--:|
| Ample | 67 | 52 | 892,875 | 0 | 8,520 | 1,163 | 0 |
| Scarce | 67 | 52 | 259,191 | 0 | 8,545 | 874 | 0 |

Faults do cost time: 159 rescues in the ample network and 20 in the scarce missed their deadlines.
[The journal](../judging-from-outside.md#on-many-machines) has the schedule, and how to repeat it.

## When many nodes die

`ferro faults --nodes 22 --builders 10 --latency world --kinds mass-kill --at-once 1 --gap-ms 8000`
kills 3 of 12 relays and 1 of 10 builders for 20 s, twice. `--at-once 0` kills nobody. These alternated at `b4cfc0f`,
on 8 cores of a busy machine, with about 1,200 rescues each. None broke a promise. Times are in seconds.

| Seed | Rescue p99, calm | With the kills | Slowest, calm | With the kills | Restart, median | Slowest |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 0.92 | 0.49 | 1.22 | 0.65 | 3.1 | 4.1 |
| 2 | 0.69 | 0.75 | 1.08 | 0.96 | 1.8 | 3.6 |
| 3 | 0.95 | 0.44 | 1.19 | 0.64 | 2.1 | 2.4 |

The kills do not show, but **these runs were short of CPU**, and the dead free some. At `6d2de23` all six p99s were
from 0.18 to 0.23 s. Run straight after these, calm seed 1 took 0.57 s at `bb22780` on the same cores, and 0.19 s at `b4cfc0f` on 16.
A restart runs until the node's first answer about the chain, from when it takes packages.

## Simulation and fuzzing

At `b4cfc0f`, **all 10,000 seeds** of `ferro sim faults --nodes 16 --seed 50000 --seeds 10000` passed, run in slices of 100.
So did 600 more, from 61000, at `32049f9`. Each draws its own network, settings and faults, and must end healed, with pools that agree and nothing late. Seed
52338 had failed before, by [a mistake in that check](../bugs.md#known-for-a-while-and-fixed-last).

[Fuzzing](../../docs/testing.md#fuzzing) has had over 14 CPU-hours at several commits, with no panic or unbounded allocation. It found one
call that was never answered, since fixed. Only 0.4 of those hours were at `b4cfc0f`.

## The main benchmark

At `32049f9`, timed alternately with the baseline, three runs of `ferro bench --seed 92` had nothing late and no wrong answer.
The p99 rescue time was 0.181 s in each, against 1.16 to 1.51 s, and a relay spent 28.7 to 33.8 µs on a transaction, against
56.8 to 64.0 ([performance](calm.md)).

## An hour at peak

`lab/tools/soak FERRO DIR 60`: one builder and two relays, a block a minute, and every wallet on those two relays, so
each saves half of the network's traffic. Each run was made once, on four cores of a busy machine. The figures are for
both relays together. All loads passed, but for the last of the second run, whose network the tool stopped too soon.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| *At peak, which is more than the blocks hold* (`b4cfc0f`) | | | | | | |
| Memory, MiB | 1,077 | 1,379 | 1,514 | 1,504 | 1,630 | 1,633 |
| Disk outside the chain, MiB | 1,403 | 2,679 | 3,488 | 3,633 | 3,884 | 4,119 |
| Thousands of records that wait | 78 | 192 | 236 | 271 | 302 | 338 |
| Thousands that are settled | 1,185 | 2,536 | 3,236 | 3,260 | 3,262 | 3,264 |
| *With `--rate 2300`, which they do hold* (`bcb80f8`) | | | | | | |
| Memory, MiB | 571 | 714 | 793 | 761 | 829 | 812 |
| Disk outside the chain, MiB | 1,084 | 2,181 | 2,893 | 2,964 | 3,045 | 3,273 |
| Thousands of records that are settled; none waits | 1,168 | 2,464 | 3,099 | 3,101 | 3,101 | 3,105 |

- **Open files level off**: under 40 at the builder, and at most 635 at a relay, nearly all the load's connections.
- **Memory levels off if the blocks hold the traffic, and not at peak**, where it rose by 8% in the second half. What a
  full pool evicts may not be dropped, so **memory and disk have no bound while the overload lasts**.
- **The disk does not level off in an hour**: it rose by 18% and 13%. A relay's file does not shrink, and holds 900 to 980
  bytes for each record of the most that it has had. The load moves wallets between the relays every five minutes, so
  each keeps setting new highs while their sum is flat.

[The journal](../long-runs.md) has what we tried. These runs also showed rescues slowing from minute 25, when
records begin to end. That is [fixed](../endings.md) in `32049f9`.
