# The main loop: one thread, few wake-ups, and the allocator

**Threads.** One thread owns the node and every link. Jobs, the saved store and HTTP have their own.
This was chosen from the start and no other layout was built: a message costs three system calls, and
handing it to another thread would add a wake-up to each.

**What the profile said.** `perf record` on a relay of a real 20-node network under `ferro load` at
3,000 tx/s with world delays, on a shared and busy machine: the main thread had 73% of the samples, the
saved store 15%, RPC 8% and the workers 4%. Of the whole, 20% was the main thread in the kernel, with
670 `epoll_wait` calls a second, and 9% was the main thread in libc, mostly `malloc`. The largest
symbols of our own were table lookups in gossip and the pool. Encryption was about 1%, and no function
of the transport reached 0.5%. So the things to try here were the allocator and the number of wake-ups.

**How they were compared.** Runs minutes apart differed more than the variants did. So
`lab/tools/compare-nodes VARIANT...` shares the relays of *one* network out among the variants, and
repeats with the shares rotated. The figures are the median of each share, in three runs, all real.
Only the main thread's CPU is given: the whole process's depends on how many wallets a relay happens to
serve, which swamped everything else. Each run passed the load's checks.

## The allocator: mimalloc

| | Main thread, µs/tx | Peak MiB |
|---|---|---|
| *20 nodes, 3,000 tx/s and bursts, a block every 20 s (the tool's defaults)* | | |
| glibc | 35.0, 33.0, 31.3 | 54, 70, 78 |
| jemalloc | 34.2, 32.3, 31.4 | 64, 71, 83 |
| mimalloc | 32.1, 28.6, 28.6 | 88, 95, 107 |
| *Pools filled: `--latency none --rate 6000 --seconds 70 --net '--nodes 7 --builders 1 --block-interval 0'`* | | |
| glibc | 27.0, 21.1, 26.8 | 305, 285, 289 |
| mimalloc | 21.4, 20.5, 21.3 | 339, 353, 335 |
| mimalloc with `MIMALLOC_ALLOW_THP=0` | 22.9, 22.2, 29.3 | 313, 321, 332 |

mimalloc takes about a tenth off the main thread and costs 25 to 70 MiB. A relay has 450 MiB and is
short of CPU, so we pay. We had expected the gain to come from a faster `malloc`, but jemalloc gave
none, and in the second set (only two relays to a share, so weak evidence) much of it went when huge
pages were turned off. It is probably fewer TLB misses in the big tables. A host that is short of memory
can set that variable.

## Gathering messages before waking

After a turn, a relay sleeps until `gather_ms` have passed since that turn began, and no socket can
wake it. A wallet's call, a finished write or job, and the node's own timers still do.

| `--set gather_ms=` | Main thread, µs/tx (the tool's defaults, mimalloc) |
|---|---|
| 0 | 34.7, 32.1, 28.6 |
| 4 | 31.0, 28.5, 28.2 |
| 10 | 29.0, 27.6, 24.7 |

A message waits half the gap on average. A hop of ordinary gossip is three messages and a 100 ms tick,
so 4 ms adds about 6 ms to it. Builders never gather, because couriers arrive there. With
`--latency world` the pretended delay is a timer in the dialling node, so there a courier's package can
also leave up to 4 ms late, which it would not on a real network. Rescue time comes before CPU, so we
took 4 ms (1 to 11% less CPU) and left 10 ms (14 to 16%). The delays are reckoned, not measured: they
are far below the noise of this machine.

## From 4 ms to 12

What held us at 4 ms was that late timer. Now the transport says when the pretended delay of a
courier's package or an express push ends, and the relay does not sleep past it, nor at all while it is
dialling (daa5525). So gathering costs a rescue by courier nothing, as on a real network. It still
delays a push at each relay on its way.

| `--set gather_ms=` | Main thread, µs/tx (the tool's defaults) | 48 nodes, one run: p99 rescue; median payment, s |
|---|---|---|
| 4 | 31.0, 28.4, 27.9 | 0.185; 0.66 |
| 12 (chosen) | 27.3, 26.6, 26.4 | 0.181; 0.69 |
| 24 | 28.2, 26.3, 25.4 | 0.190; 0.74 |

12 ms saves 5 to 12%. Twice that saves little more, probably because wallets' calls wake the loop anyway.
[With 48 nodes](runs/calm.md#step-by-step), a later commit with 12 ms and many fixes was no cheaper than one with 4.

It has since become 50 ms, and some prefetching has come back: see [cold caches](cold-caches.md).

## What did nothing

Gossip's and the pool's table lookups are the largest symbols in the profile, and touching a batch
before working on it had halved such costs for blocks. We did the same for each batch of offers,
deliveries and announcements (dcc766c, taken back in a0d5d94), and expected 2 µs. We also stopped
mimalloc from giving pages back, since zeroing fresh ones takes up to 1.7 µs.

| | Main thread, µs/tx |
|---|---|
| As it was | 28.5, 27.1, 30.6 |
| With prefetching | 28.7, 27.0, 31.9 |
| And `MIMALLOC_PURGE_DELAY=-1` | 30.7, 27.4, 30.8 |

We did not find out why the first failed. The second suggests that the fresh pages are just the pool
growing, in a run too short for it to level off.
