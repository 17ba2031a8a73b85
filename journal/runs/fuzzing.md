# Runs of the fuzzers

[Testing](../../docs/testing.md#fuzzing) says how to run them.

## The dearest messages

The `cost` target gives a builder up to 127 clusters, and then one message again and again, until 4 kB have been sent or the
link is ended. It ignores pauses. [`dearest`](../../fuzz/targets/examples/dearest.rs) keeps, for each kind of message, the inputs
with the most CPU time and memory for each byte and with the longest step of the main loop, and goes on changing those.

    cargo run --release -p ferro-fuzz --example dearest -- 300 1 results/dearest.hex > found.hex

These are of c247dd6. They come from the records of an earlier search of 32,000 inputs and from 10,581 more, in 19 CPU-minutes
of a busy machine. Transactions are now sent compact, so there are fewer bytes to divide by. Each figure is the least of four runs, with a
counting allocator that is slower than the node's, and without encryption. The inputs are in `results/` (`070efa2:results/dearest.hex`).
*Paid* means that the pool changed. A figure with † ended its link, and is for the message and a 240-byte handshake together.
Up to 0.2 ms, and 14 bytes for each byte, is what the node's timers take anyway.

| Message | ns of CPU for each byte | Bytes of heap for each byte | Longest step, ms |
|---|---|---|---|
| Courier `Offer`, paid | 8,166 | 1,596 | 7.1 |
| Gossip `SyncPool` | 6,424 | 40 | 1.9 |
| Gossip `Deliver`, paid | 6,336 | 1,597 | 10.0 |
| Gossip `Eager`, paid | 6,273 | 1,591 | 8.2 |
| Gossip `Push`, paid | 6,086 | 1,598 | 7.6 |
| Gossip `Fetch` | 1,524 | 77 | 0.2 |
| Gossip `Complete` | 1,144 | 35 | 0.1 |
| Block `Response` | 1,064 † | 232 † | 0.1 |
| Gossip `Open` | 1,029 † | 224 † | 0.1 |
| Gossip `Push` | 769 † | 287 † | 3.8 |
| Courier `SlowDown` | 757 † | 218 † | 0.1 |
| Courier `Notice` | 734 † | 212 † | 0.1 |
| Gossip `Page` | 725 † | 223 † | 0.3 |
| Peer `Goodbye` | 717 † | 232 † | 0.1 |
| Gossip `Deliver` | 623 † | 295 † | 4.0 |
| Courier `Receipt` | 579 † | 225 † | 0.1 |
| Gossip `Vacant` | 476 | 44 | 1.0 |
| Courier `WantPrices` | 474 † | 165 † | 0.1 |
| Courier `Prices` | 349 † | 171 † | 0.1 |
| Courier `Offer` | 228 | 359 † | 3.4 |
| Gossip `Eager` | 192 | 286 † | 0.8 |
| Peer `WantContacts` | 178 | 14 | 0.1 |
| Peer `Contacts` | 137 | 14 | 0.1 |
| Gossip `Route` | 124 | 14 | 0.1 |
| Peer `Ping` | 119 | 14 | 0.1 |
| Peer `Pong` | 119 | 14 | 0.1 |
| Gossip `Floor` | 112 | 21 | 0.1 |
| Gossip `Announce` | 109 | 26 | 0.2 |
| Gossip `Invite` | 106 | 14 | 0.1 |
| Block `Request` | 97 | 14 | 0.1 |
| Gossip `Undone` | 89 | 14 | 0.1 |
| Gossip `Express` | 86 | 31 | 0.3 |
| Peer `Hello` | 76 | 14 | 0.1 |
| Block `Tip` | 65 | 14 | 0.1 |
| Courier `WantArrivals` | 62 | 16 | 0.1 |
| Courier `Ask` | 58 | 15 | 0.1 |
| Gossip `Rival` | 45 | 14 | 0.7 |

- **No message without a fee took over 4.0 ms.** Those that came near have about 440 kB.
- **The paid ones replace thousands of pooled transactions.** The first search found steps of 20 to 54 ms, spent on storing the victims
  for restoration. That is now done in slices, and the same inputs take 2 to 4 ms. The largest replacement that the rules allow is still
  applied in one step, **and is at the goal of 10 ms**: 7 to 10 ms here, and 10.6 ms in the earlier search. The search did not reach it by itself: it was given a contrived one.
- **`SyncPool` is the dearest free message, by four times.** Only the limits on serving hold it back.
- `Eager` costs what `Deliver` does. An `Invite` costs nothing by itself, and the target has no later traffic to send for it.
- A compact message can expand 41 times. The target tries that, and it set no record.
- The target has no blocks to serve, a pool that is never full, and coins that are all in memory. The block messages' figures say little.

## Results

### On the fixes

`fuzz/run --seconds 600` ran each target twice, on busy cores. The first time, at 16d0a22 or a draft of d9a6b1d, it found nothing. The second is of 62797bb, and started from the first's inputs:

| Target | Inputs | CPU, s | Edges | Findings |
|---|--:|--:|--:|--:|
| `network` | 20,762 | 375 | 37,859 | 0 |
| `rpc` | 17,019 | 377 | 18,223 | 0 |
| `cost` | 18,601 | 389 | 8,373 | 0 |
| `saved_store` | 97,527 | 130 | 1,221 | 0 |
| `chain_store` | 31,238 | 263 | 4,020 | 0 |
| `wire` | 16,391,363 | 353 | 1,908 | **93** |
| `transaction` | 14,980,793 | 423 | 1,498 | 0 |
| `linearizer` | 4,519,124 | 399 | 355 | 0 |
| `block` | 689,821 | 396 | 1,226 | 0 |

All 93 are [one bug](../bugs/short-rival-has-two-encodings.md), and pass with its fix. Ten more minutes of `wire` with that fix, 24,430,848 inputs, found nothing.

The scripts in [`tests/outside/attacks`](../../tests/outside/attacks/README.md) ran once each on 2683549 before its last rebase, and `flight_jam.py` in its three ways. All were withstood. `split_relay.py`, which only measures, still got junk across for 0.0009 sat a byte.

### In the last check

`fuzz/run` had **21.6 CPU-hours**: 16.7 over all nine targets at 42f53de, and 4.9 at 508bba0. `network` had 10.3 of them. The output is kept (`070efa2:results/fuzzing.txt`). The seven findings have three causes.

- **A damaged chain store gave a wrong answer.** A run of the index is checksummed with its id, and the id of a merge that the log had not yet named was used again after a restart. If the disk then gave back the old
  file, its pages passed, and a confirmed transaction was not found. Ids now start at random (30d5c34). **The ledger has the same hole, and it is not closed**: it writes a commit over one that a crash dropped, and its
  checksums name only the offset. An ignored test in `ferro-store` shows it. It takes a disk that loses a synced write, and a page of the same length.
- **Four times a package seemed to be lost.** Its wallet's bump had reached the disk, and the node was killed before it could say that the old record was superseded. The target now knows of such a bump.
- **Twice the target sent a request of over 240 MB**, and the node rightly closed the connection.

### On earlier code

Three runs between e513f63 and 2acd2a4 took **2.9 CPU-hours** and found nothing: 1.9 for `network` (204,127 inputs, 33,854 edges), 0.4 for `rpc`, and
0.1 to 0.2 each for `wire`, `chain_store`, `saved_store` and `cost`. The output is kept (`070efa2:results/fuzzing.txt`). Before the second run, the stranger learnt eager
relay, `Express`, `Rival`, compact transactions and a builder's prices. The targets ignore pauses and do not time rescues, so they could not find
[what reading did](../throttled-links.md).

At b4cfc0f, `fuzz/run network:2 rpc:1 --seconds 600` got 0.4 CPU-hours, for 29,564 and 66,926 inputs, and found nothing.

`fuzz/run TARGET:CORES --seconds S` on fda93d0 took **3.1 CPU-hours**, on five cores of a machine that was
busy with other work. It started from the corpus and the inputs of 2.7 CPU-hours on slightly older code,
which had found nothing either. The stranger now also sends `Undone` and `Vacant`.

| Target | Inputs | CPU-hours | Edges | Findings |
|---|---|---|---|---|
| `network` | 137,836 | 1.73 | 23,322 | 0 |
| `rpc` | 143,547 | 0.35 | 17,386 | 0 |
| `saved_store` | 50,549 | 0.29 | 3,957 | 0 |
| `chain_store` | 119,364 | 0.19 | 3,043 | 0 |
| `wire` | 37,042,522 | 0.16 | 1,082 | 0 |
| `transaction` | 24,973,256 | 0.16 | 1,614 | 0 |
| `linearizer` | 3,877,502 | 0.10 | 355 | 0 |
| `block` | 541,163 | 0.10 | 1,077 | 0 |

Two later fixes changed how a failed save is answered. With them, at 85c5250, `network` ran 20,857 more
inputs and `saved_store` 24,494, in half a CPU-hour, and found nothing.

Five inputs of `network` took over 10 s. They replay in 2 to 9 s under the same load, and pass. In the two
that were profiled, half of the time is the fuzzer's own tracing, and no function of ours stands out.

Part way through, before `chain_store` had run, `fuzz/coverage` gave these shares of lines: `relay` 86%, `node`
80%, `pool` 79%, `chain` 75%, `linearize` 67%, `daemon` 60%, `store` 51%. It counts only lines on which an
edge of the optimized program begins, which are often failure branches, so it is a rough guide.

### An earlier, longer run

One run of `fuzz/run TARGET:CORES --seconds 550` on nine machines of 8 cores took **10.9 CPU-hours**. The code
was that of a3c29d0, with the fixes that [reading it](../bugs.md#from-preparing-the-fuzzers) had led to. It started from
the inputs of about two CPU-hours of earlier runs. Edges are the most that one process reached.

| Target | Cores | Inputs | CPU-hours | Edges | Findings |
|---|---|---|---|---|---|
| `network` | 49 | 1,201,194 | 7.46 | 21,176 | 2 |
| `rpc` | 9 | 398,412 | 1.37 | 16,597 | 0 |
| `saved_store` | 4 | 173,764 | 0.60 | 3,954 | 0 |
| `chain_store` | 2 | 332,258 | 0.30 | 3,056 | 0 |
| `wire` | 2 | 113,892,967 | 0.30 | 1,048 | 0 |
| `transaction` | 2 | 59,735,013 | 0.30 | 1,617 | 0 |
| `linearizer` | 2 | 18,019,610 | 0.30 | 355 | 0 |
| `block` | 2 | 2,039,227 | 0.30 | 1,082 | 0 |

Nothing in ferro panicked, no input reached a limit, and the largest process took 390 MiB. The two
findings are in the corpus:

- **A call was never answered.** A builder's signed block that was too large was fetched, dropped and
  fetched again, and each round counted as progress. The node took itself to be behind for ever, so
  it made no blocks. This was fixed after the run, and the ten hours were not repeated.
- **A package seemed to be stuck,** which was the target's mistake. Its obstacle had gone 2 ms before
  the input ended, and its turn was due 98 ms later. The target now looks twice, 200 ms apart.

## The messages of revisions 1 and 2

The stranger in `network` knew none of them, and never stated a revision. It now says them all. 239,000 random inputs that were rich in them, without guidance by coverage, gave one finding.
It was the target's mistake: it took a `sendrawtransaction` of a confirmed payment for acknowledged, although that gets error -27 and saves nothing. Sixteen inputs of the corpus had a byte changed, so that they mean what they did.
