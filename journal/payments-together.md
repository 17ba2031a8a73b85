# Lone payments go in together

*The timer described here has since given way to [the main loop's own turns](resting.md).*

## The problem

A relay spent 31 to 35 µs on a transaction, against a goal of 30. We profiled 24 relays of a real network for a
minute, with world delays, 3,000 tx/s and two blocks (`perf record -g` at bb22780, built with frame pointers). The
26 nodes had 8 cores of a shared machine, which the bursts overloaded, and each relay had more wallets than
in the benchmark.

| Share of a relay's CPU | % |
|---|--:|
| Wallets' calls: the RPC thread, the saving thread, the main loop | 12, 8, 10 |
| Admitting deliveries, of which reading coins and the chunk index | 23, 5, 4 |
| Offers | 10 |
| A block's jobs | 8 |

No function of ours had over 3.1%. One call cost about 490 µs, of which the sleeps and wake-ups between threads
were about a quarter and the sync a sixth. The rest was spread over cold code. So we built no layout with fewer
hand-overs: saving two wake-ups of seven would have given about 2%. What can be shared is the whole trip.

## What we built

`sendrawtransaction`s that come close together leave the RPC thread as a group, at most every 20 ms, and the main
loop starts their writes together, so they share their wake-ups and a sync (fa53b7d). Each is still synced before
its reply. [We had turned this down](saved-log.md#options), for the sake of a client that sends one payment after
another, and most of the work went into who must not wait.

- **A group leaves when it has as many as have lately called at once.** So a lone client never waits. At first that
  number was simply remembered for a second. A unit test showed the last two of 17 clients waiting out every gap
  after the others had finished. Now a gap in whose second half nobody came resets it.
- **That was not enough.** Beside 200 strangers' payments a second, one client fell from 728–1,550 a second to
  77–99. So a connection whose last four calls each came within 5 ms of a reply joins no group. A client that
  reconnects for each call, or thinks for longer, can still wait up to 20 ms each time at a busy node.
- **The first version delayed the payments themselves**, by 11, 22 and 15 ms at the median, for 6, 7 and 11% less
  CPU (three pairs of 40 s, `rpc.gather_ms` 0 and 20). A payment travels only at gossip's tick, so a group now also
  leaves 8 ms before each tick.

Packages, ladders and batches never wait. In single first runs, gaps of 0, 10 and 25 ms gave 71.4, 66.4 and 62.8 µs.

## What it gave

    ferro net up --dir D --nodes 19 --builders 1 --block-interval 0 --latency world &
    (sleep 12; ferro rpc --dir D generatetoaddress 1 bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080) &
    ferro load --dir D --seconds 28 --rate 2000 --burst-rate 4000 --no-history --mine-at-end --seed S

Real processes on 8 cores of a busy machine, bb22780 → the same with this change. The old one ran first for
seeds 5 to 7, and second for the others. No run is left out.

| Seed | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|
| A relay's CPU, µs/tx | 70.5 → 65.9 | 68.6 → 62.6 | 71.4 → 67.0 | 67.3 → 64.8 | **61.1 → 62.0** |
| The busiest relay's | 145 → 117 | 203 → 151 | 183 → 139 | 144 → 116 | 158 → 138 |
| Acknowledged, median, ms | 5 → 9 | 4 → 8 | 6 → 14 | 4 → 9 | 5 → 7 |
| p99 | 25 → 32 | 17 → 35 | 44 → 83 | 60 → 79 | 104 → 30 |
| Rescues, p99, ms | 134 → 133 | 129 → 127 | 166 → 179 | 143 → 182 | 177 → 127 |
| Payments, median, ms | 372 → 314 | 298 → 301 | 400 → 435 | 410 → 437 | 285 → 248 |
| p99, of about 240 | 506 → 513 | 558 → 591 | 553 → 604 | 569 → 569 | 671 → 532 |
| The largest relay, MiB | 94 → 94 | 96 → 105 | 104 → 106 | 100 → 98 | 104 → 102 |

That is 5% off the mean relay and a fifth off the busiest, for 2 to 8 ms on the median reply. We had hoped for 10%.
The times of rescues and payments moved both ways, and these runs could not show a change of under about 30 ms.
The machine's own speed moved more than any of this: in the earlier runs of 40 s the old program gave 38, 47, 66 and
71 µs. Wallets are also a larger share of the work here than in `ferro bench`, where the gain may be smaller.

Clients that wait for each reply, from a throwaway script against one relay, in payments a second:

| | Before | After |
|---|--:|--:|
| One connection | 616, 496, 705 | 595, 791, 657 |
| 4 | 2,337, 2,600, 2,812 | 2,385, 3,057, 2,742 |
| 32 | 8,426, 9,993, 10,251 | 8,731, 8,943, 9,806 |
| One, beside 200 strangers' a second | 772, 637, 722 | 573, 513, 822 |

## What we did not keep

The first two were run side by side with the old program in one network of 18 relays, twice, with the seats swapped,
and [fitted as before](cold-caches.md#how-things-were-compared). Together they gave 61.8 → 60.4 and 61.6 → 61.6 µs,
where we had expected 6%. The shares are from profiles of those runs.

- **Small things** (150261f). Keeping the chain index's small runs in memory saved 0.9%, for up to 6 MiB. Bypassing the
  HTTP router saved 0.5%. Prefetching and shrinking the table of requests in flight, and sizing buffers before
  filling them, saved a few tenths each.
- **Reading all that gathered in a rest before the tick and the writes** (db6e9b6). A turn ends after 2 ms, so the tick
  can come before the last deliveries and offers are read. We expected fewer writes, fewer offers and quicker
  payments. In three more pairs of whole networks, bytes went from 1.22 to 1.22–1.23, the median payment from 391, 281
  and 336 ms to 391, 279 and 354, and CPU was lost in the noise. Paths there are short, so a larger network might show more.
- **Pinning each relay to one core** with `taskset` gave 55.4 µs against 59.6, in one such run. A node cannot know
  which core is free, so that is left to whoever runs it.
