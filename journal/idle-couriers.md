# What 12,000 idle couriers cost a builder

## The problem

A builder cost a third more in a network of 5,672 nodes than in one of 400, and [our reasons](resting.md) came from reading the code.
Every relay keeps a courier link to every builder. So [`lab/tools/many-couriers`](../lab/tools/many-couriers) gives two builders of one loaded network 400 and 12,000
idle links, each with the real `Peers` behind it, and reads their CPU for a minute. The goal was at most 15% more.

At edc33df the links cost 24% and 34%. What crossed them each second, on average:

| | |
|---|---|
| 900 summaries, of 7 KB | Each relay listens to three of the 40 builders. |
| 500 pings, with their answers | A block's report reaches all couriers at once, so they all pinged 16 s later. |
| 200 to 600 price reports | One for each link after a block, and more while the pool holds more than a block. |

Visiting each link once a second did not show in the profile.

## What we changed

A ping told a courier only what the next block's report would. So it now pings after 75 s of silence, not 15, and the builder after 240, not 30 (9b8c1fa).
While blocks come, a courier never pings. Old and new nodes still answer each other's pings.

Our first version forgot the summaries. After a partition a builder would have queued 1.7 MB for each of the hundreds of subscribers that were cut off.
So a link that takes summaries is still pinged after 30 s.

| ms of CPU a second, real (raw: `070efa2:results/cost-per-transaction/idle-couriers.txt`) | 400 links | 12,000 | |
|---|--:|--:|--:|
| edc33df | 147.7 | 183.0 | +24% |
| The same, seats swapped | 149.5 | 199.7 | +34% |
| The first version, in a quick build | 173.5 | 190.5 | +10% |
| The same, seats swapped | 190.2 | 195.0 | +3% |
| As it is now, in a release build | 105.0 | 126.5 | **+20%** |
| The same, seats swapped | 110.3 | 141.3 | **+28%** |
| The same, with scarce blocks | 85.3 | 124.3 | **+46%** |

So the links cost 22 to 31 ms a second, where they cost 35 to 50, and **the goal is not met**. The quick build's rows flatter: its other work is dearer, and
the machine was at its busiest. The last rows also have [the recorded profile](profile-guided.md). Scarce blocks were not run before the change.

The machine was shared, and the two builders have different neighbours, so one row is good to five or ten points. On loopback the builder
also pays for the receiving half of each write.

## What it costs

A builder that vanishes without a word, as in a power cut, is noticed on an idle link after 80 s and not 20. The next rescue on that link is refused
at once if the builder is back, and the courier dials again.

At first that held for every link. Then a wallet would have been shown a void receipt for a minute, and a package that only the courier carries would have been
missing until the next block. That is too dear for 2% of a core, so **a courier that has any parcel still pings after 15 s**. The figures above are of couriers without one.

`ferro sim SCENARIO --nodes 40 --tx-per-s 50 --seed 71` to 73 had the same p99 before and after, and nothing late, for `splits` and
`uneven-splits` (`--seconds 60`) and for `faults`. One figure within them was worse: in one run the packages that go by courier took 1.01 s to heal, against 0.76.

## What is left

With ample blocks, summaries are most of it. Sending them half as often would leave no time for the courier within ten seconds, and subscribing only
while a payment is under way would show the builders who pays. With scarce blocks the price never rests, and reports run at their limit of 2,000 a second.
A limit of 500 would save about a hundredth of a core, and make the going price 12 s old on average in place of 3. We left it.
