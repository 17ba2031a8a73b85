# Observing rescue time from outside

**The problem.** The number is the moment at which 95% of the builders hold a whole package at once.
The target is a quarter of a second, so the observation has to be good to a few milliseconds, and it
must not be something that a faulty node can make look better.

**Options.**

| | Why not, or why |
|---|---|
| The wallet's receipts (`getpackagestatus`) | They add the way back: the demo's receipts took 247 and 251 ms in a run whose rescues had a p99 of 152 ms. They do not exist with the courier off, and they are the node's own claim. |
| Admission times kept by the builders | Exact, but again the node's own claim, and "at once" needs removal times too. |
| `getmempoolentry` for each transaction | One call each, and parent and child are seen at different moments. |
| One `gettxspendingprevout` for everything on its way | One call and one moment, whatever the number of packages. Chosen. |

Only the last was built. A mined package no longer shows there, so each transaction is also looked up
with `gettxout`, once per tip, in the same batch.

**Never too short.** A poll shows some moment between question and answer. A builder is credited from
the answer of its first positive poll to the question of its latest, and the clock stops where
enough of those spans overlap. Taking each builder's first sighting would have been simpler, but
would count a package that was cycled out of one builder before it reached the next.

**How often to poll.** Real processes on a shared machine at a load average of about 90, so the
latencies of these runs mean little and only CPU is compared. The period is a constant, changed and
rebuilt for each column; the three ran side by side, for seeds 1 to 3, before the courier existed:

    ferro bench --nodes 6 --builders 2 --block-interval 8 --blocks 2 --rate 3000 --seed S --json

| Period | 1 ms | 5 ms | 20 ms |
|---|---|---|---|
| A builder's CPU, µs per transaction | 72.6, 60.5, 38.4 | 41.5, 37.4, 33.2 | 30.7, 29.2, 28.2 |
| Gap between polls, p99, ms | 12, 14, 26 | 52, 32, 37 | 103, 65, 91 |

At 1 ms the polls doubled a builder's CPU in two runs of three. At 20 ms the error is near a tenth of
the target. We took 5 ms. It still costs a builder at least 5 to 11 µs per transaction, which is why
the headline CPU is the relays' and builders are shown apart. Relays are asked for their tip five
times a second and their pool's totals once.

**Which builders are running.** A timeout does not count as a death: otherwise an overloaded builder
would drop out of the 95% and improve the result. Only a refused connection, a paused process or the
answer -28 does. A package that was waiting for a builder that died is timed to the moment when the
death was noticed.

**The generator.** `ferro load --rate 10000 --burst-rate 0 --seconds 10` against four nodes took 8.1 s
of CPU for 82,292 calls, under one core of the four that it may use. Its lag at 1,000 tx/s on a lightly loaded
machine was 4 ms at p99. In the overloaded runs above it reached 92 to 384 ms; we take that to be the
wait for a core, but did not prove it. Lag is inside the rescue time and is printed beside it, so a
run that was starved shows as one, and should be repeated on a quiet machine.
