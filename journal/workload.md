# The workload, and who decides what is eligible

**The problem.** Promise 3 covers a package that beats the floor. With scarce blocks the floor is
wherever the traffic has pushed it. If the workload asked the node, a node that raised its floor or
refused a rescue would excuse itself.

**Options.** These were weighed on paper; only the third was built.

1. Let rescues outbid everything. Sound, but it flatters: relay serves the best feerate first, so
   rescues would never wait behind anything.
2. Keep a model pool in the generator. Exact, but it is a second pool to get right, and it costs the
   generator as much as a node.
3. Arithmetic. The workload knows its own fee distribution, so it can find the feerate above which
   all its traffic fits in a block, and twice over in the smallest pool. Nothing above that can be
   evicted or left out, whatever the order of arrival.

With ample blocks the third gives about 10 sat/vB, the median, so about half of the ordinary traffic
outbids the cheapest rescues. With scarce blocks it gives about 170. Feerates are log-logistic rather
than log-normal because that has a power-law tail and a quantile in closed form. The arithmetic needs
the mean size, which a test holds to within 10% below the constant that it uses.

Twenty rescues a second take about 400,000 of a scarce block's 700,000 vbytes. A mass exit at 250 a
second cannot fit, whatever the node does, so there the deadline grows with the pile, and rescues stop
being eligible once they alone would fill a pool. The report counts those.

**Open loop with feedback.** Spending earlier outputs needs to know what was acknowledged and mined.
The schedule has a random stream of its own, so feedback changes which coins are spent and never
when or how many transactions are sent. A test runs one seed with and without answers, and compares.

**Shape.** An ordinary package goes by `submitpackage`, and so by courier. That is a tenth of all
calls, and it keeps every busy node's courier links open, so left alone the benchmark would never
show a cold start. A quarter of the relays therefore get no packages but one rescue each. Bursts come
on top of the rate, so "3,000 tx/s" offers about 3,500.

**A surprise.** Peer bytes per accepted byte came out at 0.95 on five relays
(`ferro bench --nodes 8 --builders 3 --block-interval 8 --rate 1000`, real). A relay does not download
what its own wallets gave it, and there that was a fifth of everything. The same relays cost 167 µs
of CPU per transaction against the builders' 90; the difference is that they take the RPC calls and
the disk syncs. Small runs are fine for finding faults, and no guide to the full benchmark's costs.

**What the costs divide by.** Distinct transactions acknowledged, as seen by the wallets. With scarce
blocks most calls are refused (23,744 of 34,446 in a small run), and refusing them is in the CPU
figure but not in the divisor. Scarce and ample costs are therefore not comparable with each other.
