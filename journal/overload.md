# Past capacity: put the queue where the best goes first

All figures here are real, from single runs of `ferro throughput` made while the changes were being
tried. The repeated ones are in [docs/throughput.md](runs/throughput.md).

**We guessed wrong about the limit.** We expected gossip's budgets, sized for 3,000 tx/s, to pause a
fast peer long before 50,000. The first run passed 50,000 a second from eight feeders with no pause, on
a busy machine. What was wrong showed only with a single feeder, or further up:

| Seen | Cause | Change |
|---|---|---|
| One feeder at 50,000: p99 of 48 s | One announcement was longer than the queue of 16,384 offers, so half was shed and left to a sweep. | The queue holds one whole announcement. All links share 2²¹ places, as before. |
| Never over about 70,000 passed on, with 95,000 accepted | A tick made 32,768 offers at most, and a link's turn comes every fifth tick. | 65,536. |
| 107 pauses of honest peers at 150,000 | We did not tell the causes apart. Fetching one large announcement overdrew the serving budget, whose refund had been lost on a full bucket; and queued offers were fetched after the floor had passed them. | The last announcement is free to fetch, the queue is checked against the floor, and an accepted transaction pays for 32 offers. |

A queue that grew with what a peer had delivered was tried first (58d48cb). It failed on a new link,
whose first announcement comes before it has earned anything: p99 was still 40 s.

**Rescues waited in the sockets.** Offers wait in a heap, best first. But eight full windows are 4 MiB
of deliveries that must be read in order, and a rescue stood behind them twice: as an offer, and as a
body. The node also took its own delay for its peers', timed them out, and fetched twice. A fixed
smaller window would cap a distant peer. So the window now follows the delay, as LEDBAT's does: it
narrows while answers take 80 ms longer than the peer's quickest.

| `--rate 150000 --seconds 8 --pool-vbytes 75000000`, quiet machine | Rescues p50 | p99 | Pauses |
|---|---|---|---|
| Before (58d48cb) | 0.79 s | 2.08 s | 107 |
| After, with the free announcement too (eabb6fa) | 0.38 s | 0.79 s | 0 |

**Offers alone can fill the main loop.** Eight peers that each offer 250,000 a second are two million
lookups, mostly for things that will be shed. While a queue that overflowed is still long, offers under
what it dropped are now skipped unread. With 100 callers taking their half of the loop as well, that
raised what was passed on from 18,500 to 34,800 a second, and cut the rescues' p99 from 1.6 to 1.2 s.
Without callers it changed nothing that we could measure.

**A package did queue behind payments.** Calls went into one unbounded channel, so 200 clients with
batches of 250 put 50,000 calls in front of each rescue: 2.8 s at p99 (`--rate 1000 --callers 200`,
shared machine). Letting packages overtake inside the main loop would not have been enough, since the
disk's queue is in order too. So calls wait outside
([`admission.rs`](../crates/daemon/src/rpc/admission.rs)), 1,024 of each kind at a time: 0.17 s. And the
main loop took one call for each message, though a message can be 200 transactions. It now gives calls
as much *time* as it gave the message.

**What is still poor.**

- Recovery is slow when what was shed is over the floor. It comes back by sweeps, which all walk the same
  order at 10,000 chunks a second: 79 s for a pool of 900,000. Rescues and new traffic do not wait for it.
- Local calls are served in order, not by feerate, and get half the main loop whatever they pay. Each one
  is a saved package, so a client that floods its own node also raises its memory.
- A flood of ordinary `submitpackage` calls shares a line with rescues.
- Far past capacity a node still times out some peers for its own delay. In the repeated runs the worst
  count was higher than before these changes (11,300 against 1,655), and we did not find out why.

## Later: a busy node fell behind its own offers

Nobody ran `ferro throughput` while the pacer and the ranks were built, and it got much worse. We suspected the pacer's
rate of 20 MiB/s and the request quota. A log of each queue at each tick showed two other causes.

**The pacer charged a chain for its ancestors again and again.** Each child was charged for the ancestors that were held when it
came, and each of those was charged by itself too. At 50,000 a second the heavy lane held 3.9 MB and wanted 21 MB for it.
Nothing was lost, but its backlog outlasted the run. Now the held ancestors of a child are released with it, and paid for once.
An ancestor counts with its whole chunk. Our first draft counted only its own bytes, which let a grandchild take a heavy
parent without a fee through the light lane.

**Serving had one slice for each turn of the intake.** A turn accepts about a slice, and two sinks each fetched that. So their
requests queued, up to the 40,960 at which a link is paused. It was the sinks that were paused, and not the feeders. Answers go in order, so
rescues waited with the rest. And credit for an offer lapses, which left the queue to the allowance of 4 MiB/s. Now a turn serves up to
seven more slices of what was offered. What comes from an allowance still gets one.

Real, release builds, one run each, side by side on a busy machine (output: `070efa2:results/throughput-regression.txt`):

| `ferro throughput` | Program | Passed on, a second | Missing at the end | Dearest fifth within 2 s | Rescues p99 | Pauses | Duplicates |
|---|---|---|---|---|---|---|---|
| `--rate 50000 --seconds 10 --seed 954` | e160449 | 49,800 | 0 | 100% | 0.15 s | 0 | 0 |
| | before | 50,300 | 1,016 | 100% | 0.26 s | 0 | 371 |
| | after | 49,700 | 0 | 100% | 0.23 s | 0 | 255 |
| `--rate 90000 --seconds 8 --seed 951` | e160449 | 90,100 | 0 | 100% | 0.15 s | 0 | 0 |
| | before | 42,700 | 201,783 | 30% | never | 517 | 57,627 |
| | after | 83,200 | 0 | 100% | 0.23 s | 0 | 53,819 |
| `--rate 150000 --seconds 5 --seed 377` | e160449 | 128,900 | 0 | 100% | 0.45 s | 0 | 36 |
| | before | 44,800 | 3,910 | 33% | 3.4 s | 1,655 | 36,584 |
| | after | 82,800 | 89 | 100% | 0.31 s | 0 | 42,495 |

**What is still worse than at e160449.** The light lane ends at about 68,000 of these transactions a second, once its burst is spent. That is
the bound on free relay, and is meant. A transaction costs 10 to 13 µs here against 7 to 9, and past capacity up to 7% are downloaded twice.
We did not find the cause of either, nor of the 89. The benchmark stops two seconds after the pool has settled, so it cannot tell late from lost.
