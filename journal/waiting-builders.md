# A builder that has started or woken, and rescues that are outrun

## The wait for the peers' pools

**The problem.** A builder that had just started or been paused waited two seconds at most for its peers' pools. A second pause inside that wait used it up. So did
slow peers. After a pause it asked them nothing, and only waited. Each case has a test on virtual time that failed, in `crates/node/tests/it/reorganizations.rs`.

A start and a pause are now one case. The builder asks each neighbour for the top of its pool, and only answers to that count. It waits up to 2 s for all of them,
and up to 8 s for half. Every pause begins the wait again.

- We had refused to extend the wait, so that stalls could not keep a builder from its blocks. But a builder that cannot run for a second at a stretch has a stale pool,
  and the next builder steps in after ten seconds. The rule cost a right answer to save time, so it is gone.
- Strangers count toward the half only at a builder that has no other neighbours. Otherwise silent ones could hold each first block for 8 s.
- **What is left.** A rescue that only a minority of slow peers hold can still miss that one block.

## Rescues that are outrun

**The problem.** In the last check, [489 rescues](runs/faults.md) missed a deadline without excuse. A split in `ferro faults` orders up to four blocks in a second, and a deadline is three.
We ran five of those seeds again with real nodes, and had the judge print how long each such rescue's path had been clear when its last block was made.
**It was never more than 1.0 s** (all runs: `070efa2:results/known-failures/outrun.txt`). Nearly all had been cut off by one split, and met the blocks of the next.

**With a courier there was something to cure.** A link that was cut counted as stuck only if many questions were ahead of the package. Otherwise the courier waited 15 s, or until TCP sent
its bytes again. Now it dials a replacement after a second of silence about a new package, and a dial is repeated every 0.4 s. It does so once until it has an answer, since a builder that
takes dials and stays silent is slow, and a new link would only lose its place.

    unshare -rn lab/tools/heal-time FERRO

| Real, from the heal until the builder has it, in 30 cuts | Median, s | Longest, s |
|---|--:|--:|
| edc33df | 0.53 | 0.94 |
| 20b46bd | 0.17 | 0.36 |

That kernel (`070efa2:results/known-failures/heal-time.txt`) sends lost bytes again at least once a second. Before Linux 6.15 the old wait was about as long as the cut.

It also changes the simulated heals (`070efa2:results/known-failures/heals.txt`) at peak. The rescues that waited are quicker in five seeds of six. The slowest ordinary package is quicker in three and slower in three, once by 1.5 s. We did not find out why.

    ferro sim splits --nodes 12 --builders 3 --tx-per-s 3000 --seconds 80 --seed S

| Without the new dial, and with it | Seed 4 | Seed 6 | Seed 7 | Seed 12 | Seed 19 | Seed 22 |
|---|--:|--:|--:|--:|--:|--:|
| Rescues that waited, p99, s | 1.09, 1.58 | 1.23, 0.90 | 2.12, 1.97 | 1.20, 1.12 | 1.42, 1.26 | 1.51, 1.25 |
| The slowest package, s | 6.1, 5.8 | 5.1, 6.6 | 8.1, 8.3 | 7.1, 7.3 | 9.6, 9.4 | 6.8, 6.3 |

**By gossip alone across the world, nothing changed**, and `rescues/outrun` stays an expected failure. These real runs differ too much from one to the next to compare closely.

| Missed with no excuse | Seed | edc33df | Now |
|---|--:|--:|--:|
| With a courier | 487, 633, 711, 401 | 0, 7, 0, not run | 0, 0, 0, 0 |
| By gossip alone, across the world | 421, 621, 625, 622 | 7, 1, 103, not run | 29, 1, 89, 1 |

| Not built | Why not |
|---|---|
| Replace a silent gossip link too | A dial, a handshake, a greeting and an offer take five round trips, and the third block comes 0.7 s after the heal. |
| Hold each block while a peer is silent | One dead peer would delay every block for ever. |
| Leave a second between blocks while a peer is silent | It would pass these runs, by slowing their orders down. With a block a minute it does nothing for anyone. |
