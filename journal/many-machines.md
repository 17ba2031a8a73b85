# Many machines

## Measuring without a centre

One generator with RPC to every node would have reused `ferro load` as it is. But it would poll 40
builders across the world's delays, and watch 12,000 tips from one place. One whole `ferro load` on
each host would have hundreds of generators polling each builder, and histories of 4 MB a second.

So the traffic is split in two. The timed packages get no feedback, which makes them a function of
the seed. An observer beside each builder knows them without being told, and a record names them by
number. Everything else is judged by the host that sent it, which records only counts. Compressed,
a host's record of a calm three minutes is 20 to 120 KB, and of a storm up to 1.6 MB.

The price is that "95% at once" is now two looks, ten seconds apart, and that `ferro check` sees only
the timed packages. Clocks were up to 35 ms apart and drifted by up to 13 ms in six minutes, which
matters beside a median of 160 ms, so each host measures its offset and shifts its times.

Keys come from one secret for the same reason: the plan of 12,000 nodes is one small file.

## Six seconds by courier

The first 400 nodes, 40 to a machine, had a median of 0.18 s and a p99 of 5.6 s. The slow rescues
met a block, when every node of a machine wants a core for most of a second.

**First guess: validation crowds out the main loops.** Running jobs at `nice` 10 (d886b43) cut the p99
of acknowledgements from 0.63 to 0.18 s, and that of rescues only to 4.5 s. A profile of one machine
during a block showed 23% of its time in jobs and 56% in main threads. It stays as a setting, off by
default, since on a machine busy with other work it would delay blocks.

**Second guess: the network between the machines.** The slowest times clustered at 6 to 7 s, like
TCP's backoff. But 0.04% of segments were sent again, and UDP round trips stayed under 0.1 s through
a block and two bursts.

**The cause** showed once we listed each builder's time for each slow package. Most builders had it
quickly. The last ones were the builders of two slow machines, and the senders were mostly the busiest
relays. Links took turns, one message each. A gossip message can be thousands of transactions and a
builder has some 64 gossip links, so on a starved builder a round is long, and a relay that sent 30
parcels a second was read once a round. No counter showed it, since the parcels were still in the
socket. The simulator has no such queue.

Couriers now have a queue of their own, with 16 turns to each of the others' (4e135f0). At first any
courier message or greeting moved a link there, so a gossip peer could have promoted itself with a
second greeting. Now only a link's first message counts (325742c). The launcher also runs relays at
`nice` 10, since a real builder would not share its cores with 36 of them (025f37a).

Together, on the same machines, these gave a p99 of 0.47 s, and payments by gossip went from 9.0 to
2.5 s. That is one run of each, and **we did not separate the two changes**. The payments' gain must
be the priority's, so part of the rescues' probably is too.

Not fixed: under that overload, gossip requests time out and are repeated elsewhere, which adds work.
In the first run, four builders that we looked at downloaded 13 to 40% of transactions twice. The
priority also has a price: blocks take longer to reach the last relay (17 s against 13).

## Mistakes in the measuring

- The observer took its second look for a drop whenever that poll met a new tip, because such a poll
  cannot see what the block confirmed. All three late packages of the first run were due ten seconds
  before a block. It now looks again, and no later run has reported a drop.
- The merge gave every block the same stand-in coinbase, which `ferro check` rightly refused.
- `ferro check` found a builder going from height 9 to 3. That was our own `invalidateblock`. The merge
  now leaves out that one node's tips until it has passed its old height.
- The merge leaves out blocks from a run's last seconds. At 5,672 nodes, 216 slow ones passed the last block
  that counted between two polls, on their way to one that did not, and were reported as left behind. A late
  block now stands for its ancestors.
- Three times, launching took longer than the lead that we had allowed, and hosts joined a
  run that had begun. Two of those runs are reported, without costs. Copy first; then choose the time.

## Expected trouble that did not come

2,000 nodes started within five seconds, linked, and took full load at once without a late package.
Discovery, file descriptors and 2,000 courier links at a builder needed no change. We had expected
the disk to end a five-minute run, and it used 22 of 32 GB.

## An hour of exits

The first attempt had 5 nodes on each of 40 machines of 2 cores, before the cure for
[being short of CPU](short-of-cpu.md). We stopped it after eleven minutes: six machines had no idle time,
and every builder had seen a package take over 11 s. We had budgeted for the nodes, and not for the
tunnels, the observer and a builder's 60 gossip links.

The second, on 25 machines of 4 cores, confirmed every close, and showed something that no short run
can. The traffic is a third more than blocks hold, so evicted payments pile up as saved packages. Each
block halves the floor. By promise 6 they all come back, cross the network, and are evicted again. A
relay that we looked at accepted 18.3 million transactions, of 11.4 million distinct ones, and idle time fell
from 44% to 25% as the pile grew. The courier hardly noticed. Gossip's p99 went from 0.6 to 2.8 s.

We left it. The cure would be to hold back a package that is sure to be evicted again within the minute,
and the specification says that it comes back as soon as it is acceptable.

## The full size could not be had

We asked for 256 machines of 8 cores. After ten minutes none had started, and the attempt had used
so much of the allowance that a second could not have run for five minutes. So the largest run is smaller.
We should have asked in steps, where a refusal leaves the earlier machines running.

We then got 131, of which seven could not reach all the others, and edited those out of the plan: 5,672 nodes.
Size caused no trouble at all. A builder had all its 4,537 courier links when we looked, a quarter of a minute after
the start. The figures are those of 400 nodes at the same crowding, so what we have measured is mostly the machines.
