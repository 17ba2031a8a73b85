# A relay runs on cold caches

## The problem

A relay in `ferro bench` spent 37 to 45 µs on a transaction, against a goal of 30. The same code spends 7
to 12 in `ferro throughput`, with larger tables. No function of ours had over 5% of the profile.

We first blamed the large tables. Then `perf annotate` showed a table of a few hundred requests in flight
stalling on each of its three loads, just as the tables of 300,000 entries did. A relay works for a tenth of
the time, and when it wakes nothing seems to be left in the cache, however small. So the cost follows the
number of turns, and what each one touches. The machines have no hardware counters, so this is inferred from
where the samples fall.

## How things were compared

The machine was shared, and runs minutes apart differed by more than most changes. So, as in
`lab/tools/compare-nodes`, the variants ran side by side in one real network: 40 relays, 4 builders, world delays,
3,000 tx/s and a block every 20 s, for 45 or 50 s. A throwaway script then fitted each relay's CPU to its
variant, its wallets' calls, the offers that it received and the bytes that it sent. That left a standard error
of 0.2 to 0.4 µs. The same program twice gave 35.8 and 35.9. **Compare only within a run**, and a run is one
column.

## Fewer turns

Gathering for 24 ms had saved little over 12, and [we guessed](main-loop.md) that wallets' calls were to
blame. They were: each call ended the rest, and the links were read too, a few messages at a time. The mean
relay made 250 turns a second.

Now a resting relay serves wallets, finished writes and jobs without reading its links. It also writes a
courier's package when its pretended delay ends, without waking the rest of the transport (ac3ac8a).

| Whole process, µs/tx | One run |
|---|--:|
| Before, `gather_ms=12` | 45.2 |
| All the changes below but the compiler's, 12 | 42.8 |
| 40 | 39.2 |
| 100 | 36.6 |

We took 50, which is two turns to a tick. It is not free: the p99 of ordinary payments went from 0.77 s to
0.90–1.01 s, and 100 would have put it well over a second. Rescues must not pay, so a relay rests a quarter as
long, about what it did before, while a block travels, for a minute after it has seen a pushed rescue, and
whenever its own courier is off. The first push through a relay can still wait up to 50 ms.

## The allocator and the compiler

- **Freed memory is kept for 80 s** (333c134). mimalloc gave back what a block freed, and the kernel cleared it
  again within the minute. Never giving it back took page faults to a third, and CPU from 40.1 to 39.2 µs and
  from 34.8 to 33.7. With full pools the largest relay had 449 MiB against 442, in one run each.
- **One code generation unit for each crate** (285057c). Fat LTO (5afef96) gained the same, and takes 192 s to
  build where this takes 104 to 128 and neither took 58.

| Whole process, µs/tx | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| The old code: thin LTO; fat, in one unit | 41.6; 40.5 | 39.2; 38.2 | 40.7; 38.8 |
| The new code: thin LTO with frame pointers; thin, in one unit | 38.2; 37.0 | 36.4; 34.8 | 37.9; 35.7 |

## Prefetching, a second time

It had [done nothing](main-loop.md#what-did-nothing) before, in a comparison too noisy to see it. This time each
relay drew its own set of switches, and the fit gave each one's effect on the main thread, to ±0.15 µs a run.

| µs/tx | Run 1 | 2 | 3 | 4 | |
|---|--:|--:|--:|--:|---|
| Prefetch for a message of offers | −0.61 | −0.45 | −0.37 | −0.20 | kept |
| For serving, announcing and the pool's changes | −0.14 | −0.34 | −0.24 | −0.25 | kept |
| The requests in flight | +0.16 | −0.18 | −0.19 | −0.30 | |
| Gossip's tables, for a delivery | −0.03 | +0.07 | +0.30 | +0.06 | |
| The pool's tables, for a delivery | −0.36 | +0.04 | −0.03 | −0.20 | |
| Sizing a message's buffer before writing it | +0.11 | −0.08 | −0.22 | −0.30 | |
| Calls bypass axum's router (the RPC and disk threads) | −0.20 | −0.34 | −0.12 | −0.19 | |

We had expected 3 µs from prefetching, and got 0.65. The third to fifth rows were in 05abc36 and were removed in
45394a1. The last two never landed, at half a percent each. Gossip's recent transactions and requests now also
lie in order of arrival (05abc36), and a lone transaction's admission makes three fewer allocations
(b1b4905). Neither was timed alone. A first version of the rest at 12 ms, with that layout and all the
prefetching, gained nothing at all: 41.4 µs before and 41.6 after. `SCHED_BATCH` gave 39.5 against 40.1.

## Why short runs were cheaper

We read the relays' CPU from `/proc` during three full runs of `ferro bench` at fda93d0, on an idle machine.
Each minute has about 209,000 transactions and one block.

| µs/tx | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| First minute | 27.4 | 27.7 | 29.1 |
| Second | 32.1 | 30.5 | 36.5 |
| Third | 32.8 | 30.5 | 33.8 |
| The closing block, spread over all three | 1.8 | 1.3 | 1.5 |

A short run is a first minute, and a first minute has an empty chain and a fresh heap. Later, wallets spend
confirmed outputs, which are read from the store: that was 5% of a profile with a block every 20 s. Allocation
also went from 2.2% to 3.2% of a profile after the first block. We did not account for the rest.

## Scarce blocks

The simulator, with temporary counters, shows where a relay's bytes go (`ferro sim peak --nodes 20 --builders 3
--seconds 125 --tx-per-s 3000 --block-interval 60 --block-vbytes 700000 --pool-vbytes 9000000`, which reports 1.45
bytes a byte, and whose checks do not expect full pools).

| | MB |
|---|--:|
| New transactions, accepted | 724 |
| Offers, of which 26 in sweeps | 195 |
| Evicted ones that came back, and were accepted again | 75 |
| That came back, and were refused for the floor | 58 |
| That came back, and were downloaded twice | 28 |
| New ones downloaded twice, or refused | 19 |

Each block halves the floor, so every wallet's node offers again all that it has saved above the new floor. That
is several times what the block made room for. The floor rises again while those are in flight. Dropping
reserves that had fallen under the floor gave 1.44, and not doubting a peer for losing such a package 1.43.
Neither was kept. Ending all the waste in the last three rows would take off about 0.14, and the benchmark's 1.64
is twice that from its goal. The returns themselves are promise 6. We left it.
