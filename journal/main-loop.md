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
`tools/compare-nodes VARIANT...` shares the relays of *one* network out among the variants, and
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
