# The failures that the last check left

[Superseding](superseding.md) has an entry of its own. All runs here were of real processes on a busy machine, and
`070efa2:results/faults/after` has their judgements.

## `climbs`: the judge lacked the evidence, and the node had a gap

Four ladders had not climbed for a block that was ordered before their last climb and first seen after it. A block that was made before a
rung was shown cannot have passed it over, and §5 asks for the cheapest rung. So a node that already has that block's header is right to
stay. But an order is no proof that a block exists, and the judge polls tips only every 50 ms. The records of those runs are gone, and
neither seed failed again on the old code, so we could not see which it was.

| | |
|---|---|
| Excuse every block that was ordered before the climb | No. A builder can take seconds over an order, so that is a guess. |
| Climb for every block | No. It overpays, and the model of copies says so. |
| Do not climb while a block is on its way | No. An outbid rescue would wait for a download. |
| **The `climbed` event names the block** | Chosen. A hash cannot be guessed, so it proves that the block had been made. |

The judge treats a named block as it treats one that it saw before the event, and nothing else in the check has changed. A node that
names no block, or another one, still fails.

Writing this showed a real gap. The node knew such a block only by its height. If the header was on a branch that it could not get,
a later block of its own branch was taken for it, and cost no rung. It now goes by the hash. That too could have been the old failure.

## `rescues/restarted-builder`: three holes in one wait

A builder that has just started [waits for its peers' pools](prepared-tips.md#a-builder-that-has-just-started). To see why that was
not enough, we paused a wallet's node that had a package and no courier, restarted the builder and its only other peer, ordered a block, and
resumed the wallet's node a second later. The block lacked the package in every try, and went on lacking it after each of the first two fixes.

1. The builder waited only for the peers that it had. One that had just started too was enough. It now also waits while a dial is
   unanswered, or a peer that it keeps trying is missing.
2. An empty first page was taken for an empty pool. But a node without a courier offers its saved packages ahead of that page, which then
   leaves them out. We found this one by reading.
3. For one step of a greeting, the peer was no longer missing and gossip did not know of it yet. The wait ended in that step.

With all three it had the package in four tries of four. The limit is still two seconds. We had raised it to three on a guess, and put it back.

**A fourth hole was a pause.** In seed 421 a builder was paused for five seconds, and blocks were ordered from it meanwhile. It made two within 43 ms of waking, before it had
fetched what its peers had offered, and twelve rescues missed their deadline. A builder whose timer comes over a second late now waits as if it had just started, and for a second at least
(58c6e7d). At first no wait was ever extended, so that stalls could not keep a builder from its blocks. Seed 622 then paused a builder half a second after its start, which used up
that first wait, and 47 rescues missed. Now only a wait after a pause is not extended, so a second pause inside it was still a hole, [until later](waiting-builders.md).

## `rescues/outrun`: smaller, and still expected

Most of these rescues met a second split that began as the first ended, and three or four ordered blocks within about a second. Nothing that is
honest wins that race: a builder could only hold its blocks back.

One cause was ours to cure. After a cut of 4.3 s, a builder got packages 2.3 s late. The link had survived, and TCP was waiting out a delay
that it had doubled with each loss. Links now ask Linux (from 6.15) to send lost bytes again at least once a second. With two nodes, and a package
sent during the cut, these are the seconds from the heal until the builder had it, in two runs each:

| The cut, s | 2 | 3.5 | 5 | 7 | 10 | 13 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 1.34, 1.32 | 0.29, 0.64 | 0.67, 1.45 | 0.50, 0.07 | 0.10, 0.22 | 0.21, 0.23 |
| After | 0.70, 0.71 | 0.22, 0.23 | 0.79, 0.79 | 0.09, 0.43 | 0.09, 0.11 | 0.01, 0.06 |

From 7 s on the link is given up and dialled again, which was always quick. A user timeout would work on older kernels, but it also ends a link
whose reader has paused it on purpose. The price is needless resending on a path whose round trip is over a second.

The fault runs are too noisy to show the gain. Unexcused misses, before and after: seed 211, 62 and 0; seed 221, 50 and 22; seed 321, 18 and 97; seed 331, 0 and then 0 and 50.

## A quota in the judge

`--quota-bytes` lets `storage-failed` pass only if the records that may have been open at that node, at their largest, leave no room
for the package. It never passes for a bump that ends a record. Seed 261 has 6,205 such refusals under a quota of 400,000 bytes, and passes.
Judged as if the quota were 500,000, 470 of them fail, and at 1,200,000, 5,725 do. That a node accepts nothing *beyond* its quota is left to the model.
