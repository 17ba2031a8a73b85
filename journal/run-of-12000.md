# The run of 12,000 nodes

**12,000 real nodes ran the whole timetable, and [missed 22 of 31 lines](../results/scale/12000/goals.txt).** When calm, no package was late, but two p99s missed their goals.
In the storm eleven slow builders fell behind, where 95% allows two, so 57,818 of 82,259 timed packages were late. Nothing acknowledged is known to be lost, and 565 of 1.6 million could not be asked about.

[No rehearsal at 52 relays to a host had passed](rehearsals-with-faults.md#do-the-cures-for-those-profiles-make-52-fit), and that page says why we ran it all the same.

## What was run

Nodes of 69aafbdd, with a fresh profile, ran once on 276 virtual machines with 2,046 cores, with seed 7716. A builder had a host of 4 cores, or 6 if attacked, and 9,600 couriers. A relay had 0.15 core.
The settings were those of [the run of 7,404](run-of-7404.md#what-was-run). **The mass exit had simulated signatures**, and no density has passed with real ones. Two late changes to [the shifts](shifts.md#on-real-hosts) had not been rehearsed.

The storm was easier than planned in four ways:

- **There was no reorganization.** Builder 0 makes it, and did not answer in time.
- **The group's leader kept its power.** The group changed its leader two seconds before the cut.
- **The narrow network lasted 12 s, and not 15.** Our order came late.
- **The fill missed its time.** The emptiest builder's pool was 95% full at the start, and the emptiest relay's held nothing.

| | Goal | 12,000 nodes | 7,404, at 66cf9181 |
|---|--:|--:|--:|
| [Calm](../results/scale/12000/calm.txt): the p99 by courier; without one; by `sendrawtransaction`, s | 0.25; 0.5; 1 | **1.33**; 0.43; **1.88** | 0.21; 0.25; 0.62 |
| Late when calm | 0 | 0 of 3,109 | 0 |
| [Storm](../results/scale/12000/storm.txt): the median by courier, s | | 23 | 0.16 |
| Late, of the network's own | 0 | **57,818 of 82,259** | 19 of 82,427 |
| Their missed deadlines | 0 | **79** | 0 |
| A full block reaches the median node, at worst: calm; storm, s | 5; 8 | 3.9; **32** | 2.0; 2.9 |
| [The cut](../results/scale/12000/cut.txt): the survivors' p99, s | 2 | **9.5** | 1.75 |
| Late after it healed; missed deadlines | 0 | **486; 523** | 52; 0 |
| The relays' hosts were idle: calm; storm | | 38%; 3% | 71%; 29% |

The report also counts 14,641 closes of the herd as late, and nearly all of the director's rescues, with 3,875 more deadlines. [The director stalled](#the-director), so those say little about the nodes.

## Where the time goes

Times are in seconds, of the network's own timed packages. The limits and the shares are [defined as before](run-of-7404.md#where-the-time-goes).

| | Limit | p50 | p90 | p99 | Computing | Kernel | Idle | Stolen | Why the slowest 1% were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Calm:** saving | 0.0004 | 0.006 | 0.031 | 0.15 | 25% | 21% | 42% | 11% | A slower machine 50%, a full host 40% |
| To 95% of builders, by courier | 0.133 | 0.193 | 0.346 | 1.33 | 10% | 17% | 38% | 35% | Waiting for others 81%, mostly builders 3, 0 and 5 |
| Without one | 0.133 | 0.204 | 0.282 | 0.43 | 14% | 19% | 46% | 21% | A full host 75% |
| By `sendrawtransaction` | 0.133 | 0.464 | 0.738 | 1.88 | 19% | 20% | 40% | 22% | Waiting for others 85% |
| A full block, to each node | 0.182 | 3.18 | 5.41 | 9.3 | 47% | 31% | 14% | 7% | A slower machine 77% |
| **Storm:** saving | 0.0004 | 0.019 | 0.093 | 0.36 | 60% | 27% | 3% | 9% | A full host 52%, a slower machine 47% |
| To 95% of builders, by courier | 0.133 | 23 | never | never | 30% | 25% | 15% | 30% | Builders 0 and 2 |
| A full block, to each node | 0.189 | 19 | 41 | 94 | 61% | 27% | 2% | 9% | A fault 82% |

Outside bursts and blocks, the calm's p99 by courier was 0.47 s. Fourteen builders had 20 to 53% of their cores stolen even then.

## The failures, traced

A claim is shown by the records, metrics or profiles, unless it is marked as read from the code. No cure has been tried.

### Slow builders

Eleven builders were each late for over 10,000 packages. Three fell behind 20 s into the storm, three more by 85 s, and four when the others were narrowed. Their hosts had 14 to 46% stolen. Sixteen builders were never late.

| To the nth quickest builder | p50, s | p99, s | Late |
|---|--:|--:|--:|
| 20th | 0.19 | 0.87 | 191 |
| 30th | 0.35 | 6.5 | 258 |
| 34th | 2.7 | never | 12,406 |

The observers saw those 191 in no builder's pool, and this table leaves out arrivals by block. Whether the slow builders brought others down is not shown.

**A healthy builder has too little room.** The main loop of one was 27% busy when calm, and 61 to 91% in the storm, so a machine that is a third slower is full. It read 12,000 carriers' messages and 70,000 offers a second.
Its host passed 10,000 to 11,600 packets a second when calm, 18,000 to 23,000 in the exit, and up to 27,000 later. The goal for the exit is 15,000. The tunnel and the lab's observer took 1.3 of a slow builder's four cores.

**A full builder [does not recover](bugs/saturated-builder-does-not-recover.md).** Its profile is flat. Rescues waited 3 to 7 s in builder 0's intake, and longer in its sockets. It fetched 700 to 3,400 transactions of a block a second, stayed on one block for five minutes, and then built its own.
Builder 2 caught up by a snapshot. By reading, trusting carriers' rescues while behind (4de2edc8) may add 200 a second to such a loop. Giving catching up more weight (ed0bcb7f) cannot reach what is still in a socket.

### Relays

A relay used 0.05 to 0.06 core when calm. In the storm it had 0.11, and wanted more. 1,301 stopped answering reads for a time. Their wallets were still acknowledged in 0.36 s at p99, and the loops [stayed in the background](shifts.md#on-real-hosts).

### The director

Its own process stalled for up to 39 s at a time from 48 s on, on a host that was half idle, and its acknowledgements came in bunches at every node alike. The largest operator got 7,100 of its closes 80 s late, and took 0.12 s for a call.
By reading, each report from each post walks every open rescue under one lock, in `lookout/post.rs`. Late builders keep more open, and [awaiting late news](rehearsals-with-faults.md#what-does-a-host-of-52-spend-now) had just made that 35 s in place of 15.

### What the judges call wrong

- **13,015 when calm.** The last block was full, and all 40 builders still pooled 12,287 transactions. One host was a block behind, so its 52 relays disagreed about the tip, and it counted about 680 more as missing. The merge excuses only as many as the builders pool, and otherwise counts all 12,963 (read). We did not follow their txids.
- **248 in the storm, and 4 in the cut.** Sixty are the -28 that the specification requires of a node that lags, and 191 are nodes that ended behind. In the last, the two judges disagree about the cut's 523 deadlines.

We changed no judge, and count them all.

## Before 12,000 can pass

1. **A full builder must still read rescues and blocks**, and keep its couriers.
2. **A builder's main loop must cost half**, since a quarter of these machines are a third slower or worse. Carriers' messages and fellows' offers are most of what it reads.
3. **A relay must cost about a third less in the storm.** [The pool](pool-as-a-log.md#the-storm-on-hosts-of-52) has no cheap gain left, and a herd's signatures take 12 s of a host.
4. **A relay that lags should still take rescues.** It now refuses them until it has every block.
5. **The director must keep up** when builders are late, and the reorganization must not hang on one builder.

Our wrong guess was that the relays' cost stood in the way, and that builders had room. That came from the median builder among 7,404, but the promise waits for the 38th.
The run took 640 core-hours.
