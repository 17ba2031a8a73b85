# Heartbeats

## The problem

A node learnt where the builders stood in six ways: peers' tips with a flag, tips and prices on the courier's links, rolls passed on by relays, pings after a pause,
the dates in blocks, and the asking of clocks. None told it how old its knowledge was. So, with default settings:

- a relay that kept one peer behind a cut had a 200 at `/health` six blocks late, and accepted the spend of a spent coin;
- a start could end on the word of a peer that was cut off or lying;
- a payment's record ended after 24 blocks on the losing side of a partition, and the payment was lost;
- a wrong clock cost a ladder rungs, or kept it from them.

Each page said that no fix was possible, because a node cannot know the tip. It can know when it last heard a builder.

## What proves that a word is new

A word over the node's own link to the builder is new by itself, and with the courier on that is every word. For the rest:

| Way | For | Against |
|---|---|---|
| A dated word, counted if the date is within a minute of ours | No state at relays | A node whose clock is a minute off hears nobody, and stops its reads. One whose clock is behind accepts a recording. The minute also makes "within 15 s" 75 s against a liar. |
| Signed roots of nonces, flooded on every link | No routes | Reckoned at 128 messages and 64 kB a second for a relay with 16 links and 40 builders, also where nobody needs them |
| **Signed roots of nonces, fetched by whoever lacks a link** | No clock. A node with a courier checks no signature and adds nothing to gossip. | Relays keep a route for each builder, and the last 14 s of their questions. |

Wrong clocks are among the faults that we test, so the first was out. Only the third was built.

Strangers can ask, but cannot make a builder sign more than 50 times a second: one signature answers 100 nonces. Nor can they have the relays pester the builders, since a relay passes
on one question a second for all its peers together. A relay passes on only what it has a route for, and finds routes by its own questions. So a dead builder costs each link one small message in 3 s, and no question goes round in circles.

**What failed.** A relay keeps only each peer's last question. At first a nonce went into one question of ours, and that could be replaced on its way by our next. In a row of seven relays two of them
fell into step, and the last was never answered again. Now every question holds every nonce that lacks an answer.

## What goes by it

| | Rule | Why not the obvious one |
|---|---|---|
| Stale | No ready builder for 14 s, or the tip below half of those heard for 30 s | A relay on an island hears every builder by courier, and gets no block. At 14 s for that too, a slow block would make every busy relay stale. |
| Reads | They stop when the tip was last borne out a block interval ago, and at least a minute | Hearing a builder is not enough after a cut: the reads would resume on the old tip. |
| Depth | Counted from the highest block that more than half of the builders have named | "No record ends while half are unheard" fails when 26 blocks come in the first 14 s of a partition. |
| A start | A ready builder's word. A ready peer's lets a relay save, but not read. | With the builders' word alone, a relay that restarts while they are down would refuse every rescue, and a builder whose only fellow is dead would never come back. |
| Refusals | Those that a block could lift become -28 at a stale relay | One for a fee has a quote, which the wallet can still use. |

`--new-network` is a flag and no setting, since a file would outlive the disk. Its mark is in `chain/`.

## Ladders

The plan was one base for each rung: the height that most builders name once they have been offered it. That fails two old tests. With one builder of two cut off there is no "most", so the ladder
never climbs for a block. With "most of those that answer", the other side's five old blocks count when the cut heals.

So each builder speaks for its own blocks. A block costs a rung if its builder named a lower height in answer to a question that was asked after the rung was shown. The note holds the counted height, and 128 bits
for the builders that have done so. A lie changes only what the liar's own blocks cost, and it could as well have made those at another time.

**What it costs.** A block that is made before its builder could hear of the rung is free. Dates used to charge for it: during a cut, or within a round trip of the rung. Such a block cannot have held the rung, so
its price says nothing, and the deadline still takes the ladder to its top. A ladder gets one more look and one more small write for each rung that a rival or a price calls for.

Most tests of dating made their "new" block while the ladder's node was still cut off. They now make it once the cut has healed, and expect what they did.

## What a later check found

A relay was paused, cut off, and woken 70 s later. It read the heartbeats that had piled up on its own links, took them for new, and answered from its old tip with no label. "New by itself" holds only on a link that has
flowed all along. After a pause, or 9 s of silence, an unasked heartbeat now counts only once the builder has answered a new question there.

## What it costs

Simulated, with `ferro sim peak --nodes 300 --builders 40 --seconds 20 --tx-per-s 30`, once each. That is 1% of the peak's traffic, so at the peak these fixed costs weigh far less. The simulator does not charge for signatures.

| Before → after | Courier on | Courier off at every node |
|---|--:|--:|
| A relay's CPU, µs for each transaction | 90 → 93 | 77 → 82 |
| A relay's bytes for each byte | 1.84 → 2.09 | 1.53 → 1.95 |
| A builder's CPU | 329 → 360 | 259 → 289 |
| Rescues' p99, s | 0.39 → 0.38 | 0.21 → 0.21 |
| The simulator's own CPU, s | 44 → 70 | 37 → 71 |

At 12,000 nodes a builder is held to 2,000 unasked heartbeats a second, of about 170 bytes, so each courier hears it every 6 s. A unit test shows 8 s at 16,000. No network of that size was run.

## What is left

- The simulator's own time was not profiled. The likely cause is the signatures that nodes check while they start, before their couriers' links are up.
- `assumeready` names no height.
- A node learns that a courier's link has silently died only after 80 s. Gossip brings the heartbeats meanwhile, but an island has none.
