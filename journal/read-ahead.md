# Reading links ahead, and the rest of a rescue's way in

## The problem

[The scheduler](scheduler.md) classed work by its link. But a carried rescue and a block's pieces share their link with gossip. At each hop they waited in the socket behind its backlog, and then counted as that.
In a hostile run the first builder had a payment after 0.3 to 0.6 s, and the last after 2 to 13 s or more. In three runs of four on a busy machine, six blocks did not reach the builders in 35 s.

## Decisions

The other options were reasoned, and not built.

| Question | Chosen | Instead of |
|---|---|---|
| How does a rescue pass a backlog? | Four lanes. A proven link is read up to 2 MiB ahead, and each lane waits in its own class. | A second link to each peer, which doubles the sockets. Sorting whole messages needs no new lanes, but nothing could overtake at the sender. |
| What does a relay do in a storm? | It listens for rescues and blocks, and still handles gossip once a tick. | Handling all of it eight times as often, which [costs a sixth more](cold-caches.md#fewer-turns). |
| Where does a first rescue go, on a link without credit? | A stranger that has lately cost under 2 ms is read with repair. | With rescues, where thousands of free identities could take the largest share. |
| What is a class charged? | CPU time | The clock. One stranger's turn that lost its core put all strangers off for 170 ms. |
| What does time on a link for rescues cost? | Six times the usual credit | The same. A lane flood held 30 to 45% of a builder's thread with a few cheap bumps. |
| When does a relay that has started or woken take a rescue? | Once most builders confirm its tip | At once, as one that is cut off does. It would answer before it has caught up. The 2 s had been a grace for peers that were down too. |

## Measured

These are single runs of release builds without LTO or a renewed profile, on a machine that other work kept busy. **None of the changes was timed by itself**, since the sender, gossip and block relay changed at the same time.

| `ferro bench --outages --nodes 12 --builders 4 --block-interval 18 --rate 500`, p99 on four cores, s | 070efa2, at an interval of 24 | Now |
|---|--:|--:|
| A node that has started | 2.3 | 0.60 |
| One that has woken | 2.3 | 0.46 |
| The survivors | 0.15 | 0.15 |

`ferro bench --hostile --seconds 10 --without split-relay,split-flush --seed 9411` on 26 cores, still without the third and fourth decisions, had no late rescue of 511. The worst p99 was 1.66 s by courier and 2.94 s by
`sendrawtransaction`. It failed its gates, with 43 of 504 ordinary payments late.

| Goals that were missed | Goal | Now |
|---|--:|--:|
| `ferro bench --herd 15000 --nodes 10 --builders 4 --blocks 1 --block-interval 6`: p99, and to the acknowledgement, s | 2 | 2.23; 1.87 |
| `ferro throughput --ecdsa --rate 17000 --seconds 6` on one core, tx/s by its 83 µs of CPU | 15,000 | 12,100 |
| The same at 100,000 on eight cores, passed on. The main loop takes 21 µs. | 100,000 | 66,000 |

| Percent of a relay's CPU, by `perf` | Calm, with a tenth of the wallets | In that hostile run |
|---|--:|--:|
| The pool's verdict and commit | 12 | 20 |
| The rest of the intake | 4 | 6 |
| Gossip and pool sync | 13 | 21 |
| Links, decoding and encoding | 14 | 21 |
| Wallets' calls: the main thread; HTTP; the disk's thread | 12; 17; 11 | 4; 5; 4 |
| Across all of those: the kernel; allocation and copying | 30; 9 | 19; 9 |

## What went wrong

- **The first version broke every network.** The dialler opened its lanes once it had sent its own greeting, so a tip overtook the other end's. The simulator and the transport's tests passed. The tests of real processes were taken to be starved, when they were timing out.
- **Seven wrong answers in an earlier hostile run were never found again.** In six runs a builder was killed during the rush. No verdict was wrong. One counted a node that was off the best tip soon after a reorganization had broken off, and the seven were probably such.
  The benchmark now breaks the tie, waits 30 s, and names each case in its last lines.
- We took a group's long stall on crowded hosts for a storm of retries. Starved members always recovered from those. [Their elections](bugs/slow-members-elect-for-ever.md) did not.

## Not done

- **Judging a wallet's call once.** The second verdict is 1.1% of a busy relay's CPU, and 1.3% in a herd. To keep the first would add a state to every call.
- **Verifying a lone rescue on the main thread.** It would spare two wake-ups, but a flood could move all its signatures there.
- **A cache of freed blocks before the allocator.** Its free lists miss the cache for about 2% of all time. That needs unsafe code, of which there is none.
- **Halving `saved`.** A survey of its modules' purposes found none that carriers or the log had made needless.

## What is left

- The herd and `ferro throughput --ecdsa` have not been run on a quiet machine. Gossip's signature jobs are three times as long now, and that is not timed either.
- A relay's profile is flat, and no change of the loop, the intake or the transport is worth over 2%. A wallet's call is the largest piece that is left. It wakes three threads, and a package has a sync to itself.
- A calm relay can still leave its first carried rescue unread for 100 ms.
- The intake still judges a first offer without credit among the strangers, and the scheduler's weights are not tuned.
- [Stacked faults](bugs/slow-disk-or-stacked-faults-are-late.md) stay open.
