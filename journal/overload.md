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
