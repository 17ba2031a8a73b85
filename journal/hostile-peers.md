# Hostile peers: what attacking our own nodes found

## How the attackers are built

Each is a state machine with a node's inputs and outputs, so `ferro attack` and the simulator run
the same ones. Most are a small peer with no pool. Those that withhold wrap a real node and censor
its output, because only something that relays well gets asked for a rescue.

Two things were not obvious. A settled network dials nobody new, so a hostile relay that joins late
is only ever a guest; `ferro bench --hostile-outbound` restarts the nodes with it among their
remembered peers. And a short id needs no grinding to collide: an offer is not checked until it is
delivered, so `collisions` repeats the prefixes that it hears.

## Five holes

All five were found by reading the code against two rules: everything has a bound, and no defence
may punish an honest peer for a race. The figures are real processes, before (d88d0f2) and after
(e52c86e), in turn, with seeds 1 to 3:

    ferro bench --nodes 10 --builders 2 --block-interval 10 --blocks 2 --burst-rate 0 \
        --courier off --set gossip.express=false --attack KIND --program OLD_OR_NEW

With no attack a relay took 40 to 46 µs a transaction, before and after alike.

**1. A stranger could get honest links paused.** `conflicts` gives half the network one cheap spend
of each coin, and half another. Where the halves meet, each side fetches what it must refuse, and
charged the other 1.2 kB for it, so 430 pairs a second used up a link's allowance. Not charging for
what we asked for would let any peer offer junk for free. Instead a node now asks for no more than the
allowance would cover if all were refused, best offers first. That also replaced a rule that asked a
peer low on budget for nothing large, which under this attack kept out large packages at any fee.

| | Pauses of honest links | Requests timed out | p99 (s) |
|---|---|---|---|
| before | 61, 117, 57 | 734, 1,031, 1,549 | 0.63, 0.65, 0.58 |
| after | 0, 0, 0 | 0, 0, 0 | 0.66, 0.65, 0.63 |

I expected the pauses to show in rescue time. They did not here, where every node has nine links
and one of them is enough. At 48 nodes (one run each) pauses went from 316 to 0 and the p99 from
1.55 to 1.35 s, against 1.06 s with no attack.

**2. Allowances were for each link, and links are free.** A hundred guests could each waste 3% of a
core, and hanging up bought 4 MiB more. Guests now share twelve allowances, and in a rush of
newcomers each starts with 96 KiB. I first thought of a surcharge while the guests together are over
a limit, and dropped it unbuilt: it would have multiplied what honest guests are charged in hole 1.
With `orphans=100`:

| | Relay CPU (µs/tx) | Peer bytes per byte |
|---|---|---|
| before | 177, 179, 176 | 16.4, 16.3, 16.5 |
| after | 108, 113, 113 | 6.7, 6.7, 6.8 |

That is a bound and not a cure: a full house of attackers still costs a fifth of a core.

**3. Pings and old tips were read for free.** They are not gossip, so nothing charged for them, and
nor for anything sent before the greeting. Each now has a small allowance, and talk before the
greeting ends the link. Under `chatter`, peer bytes per byte fell from 2.4 to 1.05, and CPU from 53 to
56 µs to 47 to 50. Tips that climb are never charged, or mining quickly would pause honest links.

**4. Saying "gone" just in time was never held against a peer.** It could offer the prefix of a rescue
first, and make each node wait up to 650 ms, for ever. Benching it would punish honest peers, who say
"gone" all through a bump loop. Now such a peer is only *doubted*: it is still asked, but nobody else
waits for its answer.

This one is the least proven. A unit test shows the wait and its end, but `collisions` moved the p99
neither before (0.68, 0.64, 0.58 s) nor after (0.62, 0.66, 0.62 s). And it has a price, because honest
peers do fall into doubt. With full pools and a bump loop at 48 nodes (`--burst-rate 0 --scarce
--block-interval 20 --blocks 2 --reorg raced --attack bumps`), second copies rose from 3.5 to 3.6% of
downloads to 4.5 to 5.0%, with no change in CPU or p99 beyond the noise. One earlier pair, on a machine
with no idle time, was much worse after (p99 0.87 against 1.81 s; second copies 6 against 13%), which
is why I ran those three. I kept it, since without it the wait costs an attacker nothing.

**5. Full buffers closed the wrong link.** At the total limit the fullest link went first. Thousands
of half-sent frames, each smaller than an honest block transfer, would therefore close every honest
link that had work to do. Now the link goes whose buffers were empty longest ago. This has a test,
and no measurement.

The regression tests of 1, 2, 4 and 5 were run against the old code, and fail there.

## Seen and not fixed

Only the first was measured.

- One outbound peer that claims the best route takes all of a node's express pushes. With seven
  hostile slots of eight, two of that kind, the median by gossip alone goes from 0.15 to 1.4 s. Since then a node sends
  [spare copies](relay-design.md#later-spare-copies); this run has not been repeated.
- A builder's lobby serves senders in a ring. Many links that each send a costly package which is
  refused, at a higher feerate than a rescue, delay the courier by a turn each. Gossip still delivers.
  Every order that I tried on paper was beaten by fresh or aged links.
- Two bump loops through one relay use up its allowance for pushing replacements on, so an honest
  replacement on that route waits for gossip.
- `conflicts` has two transactions relayed for the fee of one: 1.65 peer bytes per byte, against 1.05.

## The benchmark's own faults

The first series had bursts of 10,000 tx/s, and on 8 cores the calm runs then ranged from 0.4 to
1.2 s, which hid every attack. The first reorganization used nearly empty blocks, and so missed 850
deadlines by itself. Both are reported in [storms.md](runs/storms.md), beside what followed them.
