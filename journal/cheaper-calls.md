# Cheaper calls: what did not pay

## The problem

Wallets' calls are a third of a relay's CPU, and polls a third of a builder's. Each is handed from the RPC thread to the main loop and back, and a
submission also goes to the thread that saves. We counted, in a real network of 20 nodes at edc33df, where a relay has twice the benchmark's calls:

| ms of CPU, and sleeps, each second | Main loop | RPC thread | Saving |
|---|--:|--:|--:|
| A relay | 61, 132 | 19, 165 | 10, 160 |
| A builder | 95, 286 | 43, 408 | |

A sleep and its wake-up cost about 28 µs here. `perf trace -s` showed no system call to spare: a call is one read, one write, and the wake-ups.
Payments already share a turn and a sync. The raw output (`070efa2:results/cost-per-transaction/cheaper-calls.txt`) has the commands of the comparisons.

## What we tried

**The main loop writes the reply** (09a5ec7, removed in c955214). A resting main loop polled the HTTP connection that it had just woken, so that the RPC
thread slept on. That halves a poll's wake-ups there, and we expected 5% of a builder.

| `lab/tools/compare-nodes`, µs/tx, real | Whole process | Main loop | RPC thread |
|---|--:|--:|--:|
| A builder | 51.0 → 52.1, 59.2 → 55.4 | 37.7 → 42.9, 43.0 → 45.2 | 13.4 → 9.2, 16.2 → 10.2 |
| A relay | 36.7 → 35.5, 43.4 → 42.2 | 26.8 → 27.8, 31.4 → 31.7 | 6.9 → 5.4, 8.5 → 7.1 |

It saves 2 or 3%. Most of the work only moves, and to the one thread that an attacked node is short of. It also took 90 lines and a lock, so it went.

**All of HTTP on the main loop** would save the other hand-over too, so perhaps twice that. It was not built. A resting relay must then hear its wallets and not its peers,
which takes two reactors on one thread.

**Other ways to sync.** A small C program appended 2,000 bytes to zeroed space, 300 times in each way, by turns:

| | Now | Without the note | `O_DSYNC` | `O_DIRECT` | Both |
|---|--:|--:|--:|--:|--:|
| µs of CPU | 176 | 168 | 161 | 157 | 157 |

Each way sleeps three times on this disk: for the data, the inode and the flush. The best would save under 1% of a relay, and is not worth a new way to lose data.
We did not try io_uring, which hands a sync to a kernel thread in place of ours.

**A last-in, first-out cache in front of the allocator** (edb4374, removed in 3f4b34c). Three percent of a relay's samples are mimalloc following a free list into cold memory,
since it reuses a freed block late. With 32 blocks of each size kept for reuse, a relay took 41.2 µs against 41.2, and a builder 56.6 against 55.8. We suppose that
the misses only moved to the first write.

**Not tried, for their size.** The cipher is 1.5% of a relay, so AES-GCM could save 1% and would need negotiating. The heap is in huge pages already.
Fresh pages are 8% while the pool first grows, and are then reused.

What did pay was [a recorded profile](profile-guided.md), which takes a sixth off the RPC thread. The median reply is no sooner than it was: a lone payment still waits for the turn.
