# Blocks among thousands of busy relays

## The problem

In [the rehearsal of 312 nodes](rehearsals-with-faults.md), a full block of the storm reached the median node after 4.8 s, and the last after 86. Relays whose pools trailed fetched half of it. After a healed cut, builders took 3 to 14 s to switch. 12,000 nodes add hops to all that.

## Where the time goes

`ferro_block_wait_seconds_total` now says what blocks have waited for. These are real relays, built without LTO, one or two hops from their builder. Each column is one run's mean, for blocks of about 100,000 transactions.

| Seconds for a block | 22 relays on two cores | 22 on one, which is too little |
|---|--:|--:|
| Its short ids | 0.16 | 0.4 |
| Matching | 0.54 | 1.0 |
| What was missing | 0.20 | 2.5 |
| Validating, and moving the pool | about 0.4 | about 5.5 |

**The block protocol itself is cheap**: its functions took 0.0003 of a core, beside 0.006 for the jobs that match, validate and save. On a full host a block waits for its share of the cores, and for all that the pool has not judged yet.
With real signatures on one overfilled core, relays had a block whole after 4 s, and then verified for 50. Only more time for gossip cures that.

## What was changed

| Change | Why | What it gains by itself |
|---|---|---|
| A block is matched against the feed's backlog too. | A relay that trails had those transactions in memory, and fetched them again. | On the overfilled core, 51,000 of 298,000 were fetched, for 82,000. The blocks came after 8.4, 11.4 and 9.5 s, for 9.5, 13.9 and 12.2. That is one run, with [pool sync's changes](sparing-sync.md) too. |
| The jobs of a tie's end, of two blocks, or of a reorganization within 64 MiB do not give way. Nor do matching, and serving the last eight blocks. | Only a lone block was spared `job_niceness`. On a full host the others had a ninth of a thread's share, and a job keeps the priority that it began with. | Not measured. [With `job_niceness = 0`](previews.md#a-crowded-host), blocks once took half as long. |
| A rival branch goes into the pool by the feed's short way, and at a builder among the payments. | It went one at a time through the intake, in the class of repairs, which also lists pools for every new link. | After a cut of 65 s, a builder's main thread took 5.5 s in the next 25, for 6.5. One run. Only 53,000 of its 130,000 new transactions came that way. |
| That stops while the pool prepares for a new tip. A relay that is short of time takes the best 4,096, and then 1,280 a second. | The next block ends the fork, and the work is lost. | Not measured. |
| The pause between two relays that are told of a full block is 15 ms, for 45. | See below. | In a model, 0.4 to 0.5 s among 12,000. |

A rush of full blocks still gives way. Validating those at full priority [once failed the hostile benchmark](bugs/starved-relay-makes-payments-late.md). Our first rule, a limit of 128 MiB, let most of such a rush through, since a body that has not come has no size. It was tightened without running that benchmark.

## What the next rehearsal showed

It had seven hosts of 52 relays at aa90ade1, with the first four changes. **Its hosts were still full, and a block of the storm took 24 s to the median relay.** A calm one took 3.3. The metrics of a few nodes showed three things, whose cures are tested only in virtual time.

| Seen | Cause, as read | Change |
|---|---|---|
| A relay that lacked about 43,000 of a block fetched over 100,000, with 25 timeouts. | Eight windows put 48,000 transactions under way. A starved relay read them too slowly, and asked other peers for all of them. The first answers were quick, so its patience stayed at 2 s. | A relay whose main loop is late shares 96 requests among its sources, and waits 5 s. |
| After the cut, two builders each needed 3.4 s for the ids, with a timeout. One had four more for the body. | Probably a crowded relay's link came back first. No record says whom they asked. | Once three other builders have a block, a builder asks no relay and waits for none. |
| Six rushed blocks of 3,400 transactions waited 16 s in all for matching, at one relay. | Each had the whole pool read, one after another. | Blocks that wait together share one reading. |

On one full core, with pools that kept up, these changed nothing: blocks took 5 to 9 s with them and without, in one run in which no request timed out.

Builders had a full block whole in half a second. Why they took 5 to 10 s more to switch in the reorganization was not traced.

## What each hop adds

[The pause](block-relay.md) had been chosen by arithmetic. We flooded a list of a megabyte through a throwaway model: a random graph with eight outbound links, 40 builders, the world's delays, and three crossings for a hop. Each uplink sends one whole list after another, which flatters short pauses.

| Seconds to the median node, and to 99% | Pause of 45 ms | 22 | 11 | None |
|---|--:|--:|--:|--:|
| 312 nodes at 1 Gbit/s | 0.87, 1.24 | 0.65, 0.96 | 0.53, 0.77 | 0.37, 0.60 |
| 12,000 at 1 Gbit/s | 1.42, 1.86 | 1.06, 1.41 | 0.85, 1.15 | 0.56, 0.82 |
| The same, with 30 ms more for each message | 1.78, 2.27 | 1.39, 1.79 | 1.17, 1.53 | 0.90, 1.23 |
| 12,000 at 100 Mbit/s | 1.76, 2.26 | 1.49, 2.08 | 1.33, 2.02 | 1.13, 1.93 |

So 12,000 nodes are about four hops deep where 312 are two, and that adds 0.3 to 0.8 s. Some pause is kept, so that a slow uplink is not full for a second while rescues wait. Telling the nearest peer first gained 0.1 to 0.35 s more, and was not built.
Nor was pushing the ids down the feeds, which would make a hop one crossing, and needs a new message and a defence against an upstream that withholds them.

## Open

- Missing transactions still go hop by hop. Even calm relays lacked a few hundred of each block.
- A builder that switches to a rival block validates what its pool has just taken from that block. The switch took it 1 s on cores of its own. The 3 to 14 s of the rehearsal were not reproduced.
- `ferro sim splits --nodes 12 --builders 3 --tx-per-s 3000 --seconds 80 --seed 6` took 9.9 s before these changes and 9.6 after, where it [once took 5.3](crossing-once.md). Its links of 100 Mbit/s are full of couriers' parcels, so builders began to fetch the rival's body only after 2.5 to 4.5 s.
  One then had most of it, and pooled little, because pages are judged in order and an early one waited for a slow peer.
