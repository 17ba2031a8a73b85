# Rehearsals for 12,000 nodes

[The first run at that size](full-size.md) failed on hosts that were 3% idle, and lost its ending to false starts. So each step here asks one question that one machine could not answer, on as few machines as will do.

## What else uses a host's cores?

In that run 2.3 of each host's 8 cores were neither idle nor a relay's, and the tunnel between the machines explains 0.7. Loopback has no tunnel, interrupts or hypervisor, so one machine cannot show the rest.
Four hosts with 51 relays each are profiled whole, while three others hold the 40 builders and the wallets. To go on, what is not a relay's must be under 1.2 cores.

At d8f69828, without LTO, two calm minutes at 3,500 tx/s left the hosts 2 to 6% idle:

| Of a host's 8 cores | |
|---|--:|
| 51 relays | 5.9 |
| The tunnel | 0.55 |
| The machine's own agent and kernel threads, which carry the tunnel's packets out | 0.6 |
| Taken by the hypervisor | 0.35 to 0.9 |
| The load's program | 0.07 |

So the rest follows the traffic: an idle host spent a fifth as much on it. A relay sent about 650 TCP segments a second, four in five of them on its gossip links. We first counted 1,700, by mistaking the tunnel's own for ours.
The step failed, and the cure is ours: fewer and larger writes. Of a relay's own time, 8% went to zeroing fresh pages. On these full hosts 7 of 382 timed payments were late, with nobody attacking.

## Does the storm fit at 51 relays to a host?

One machine runs 48 nodes on 32 cores, with eight builders and no tunnel. It cannot say how idle a host of 51 relays on 8 cores is under every attack, with 40 builders and real power cuts.
So 401 nodes play the whole timetable on 24 machines, of which seven hold the relays. To go on, those must be a quarter idle, and the gates must pass twice.

**It does not.** At d2b585a3, without LTO, the hosts were full even in [the calm](../results/scale/rehearsals/401-calm.txt), at 0.11 core a relay. Slow gossip had gained nothing there, since 51 relays share one cache and nearly every lookup misses it.
[The storm](../results/scale/rehearsals/401-storm.txt) lost no transaction that could be accounted for, but 1,880 of 13,548 rescues and 6,631 of the herd's 15,000 were late. A relay that is behind makes more work for itself:

| One relay, over the whole run | |
|---|--:|
| Transactions of its blocks that it had to fetch | 52% |
| Duplicates, beside the transactions that gossip brought | 27% |
| Retries through carriers, for each first try | 2.6 |

It also showed what no run on one machine had:

- With 40 builders, checking their receipts took 8 to 12% of a relay's main thread.
- The group's gateway gave the median call no reply in 15 s, and the leader changed eight times.
- Pruning relays that were three blocks behind began to fetch a whole snapshot.

The ladder stops at the first step that fails, so 12,000 nodes at 1% of the traffic were not run.

## At how many relays to a host does it fit?

That decides the largest network that 2,048 cores can run with a quarter idle, and one machine has neither those hosts' caches nor their tunnels. The same 24 machines run the storm with 20 to 32 relays on each of the seven.

The build was d7c09272, with LTO, a new profile and `job_niceness = 0`. So the gain over the last run is not the density's alone. The leader's host and two builders lost power. The timetable, with one calm minute, took under nine.

| 220 nodes, one run: p99, s | [Calm](../results/scale/rehearsals/220-calm.txt) | [The storm's](../results/scale/rehearsals/220-storm.txt) worst class |
|---|--:|--:|
| By courier | 0.19 | 0.60 |
| Without one | 0.23 | 0.50 |
| By `sendrawtransaction` | 0.64 | 0.84 |
| Late, apart from the herd | 0 of 1,555 | 0 of 97,140 |
| Late in the herd | | **1,132 of 15,000** |

| Relays on a host | 20 | 24 | 28 | 32 |
|---|--:|--:|--:|--:|
| Idle in the storm | 25% | 19% | 15% | 12% |
| Cores for each relay | 0.21 | 0.19 | 0.17 | 0.16 |

**A quarter idle takes 20 relays to a host, which on 2,048 cores is about 4,600 nodes.** That is a low estimate, since here 176 relays served all the wallets, and each host was a different machine.
A relay's cost more than doubles in the storm, and a quarter of it is then the real signatures of the rescues.

**The herd fails the gates.** Its median close took 9.7 s, nearly all before the acknowledgement. The largest operator takes 8,000 closes on a host where every other relay verifies them too.
But that is not the whole cause. On 20 shared cores of one machine, `ferro bench --herd 15000 --nodes 44 --builders 40 --rate 100 --blocks 1` had a p99 of 7.8 s, where ten nodes have about 2.
That operator's main thread used 4.2 s in the run, with a flat profile that is led by the courier's offers and receipts, 40 of each for every close.

## Does the herd pass once its offers go in batches?

On one machine all 44 nodes verify every close on the same cores, which alone takes about five seconds. Only separate machines show what the operator and the builders need. The same 24 run the storm again, with 18 to 28 relays to a host.

**Not yet.** At 8f6aa897, with LTO and a stale profile, [nothing else was late](../results/scale/rehearsals/196-storm.txt). The herd's median fell to 4.8 s, but its p99 was 13.8, nearly all before the acknowledgement.
The operator's host was full for 20 s, while its 19 other relays verified the same closes. Hosts with 18, 20, 22, 24 and 28 relays were 36, 30 to 35, 29, 23 and 5% idle.

**The reports up to here understate the herd's lateness.** Only about 300 closes were timed, and their late ones were shown over all 15,000. So this run's "67" means about a fifth. In the last, the median shows that nearly half were late. Now every close that is acknowledged late counts.

## Does the final build pass twice with 20 relays to a host?

Two networks run side by side, each on 24 machines and with a seed of its own. Their relays have `verifier_niceness = 9`, so that gossip's signatures give way to a rescue's.

**Both failed**, at 639adf65, although their hosts were 32 and 29% idle. The herd had 3,604 and 458 late. In the first, four payments through the gateway took up to 10.8 s as its leader lost power.
In the second, six from the wallet with one link took up to 12.2 s during the herd. The same threads verify what a relay carries, so that setting probably did more harm than good.
These are the directors' figures. We gave the machines back before seeing that three builders' hosts of each network had not been copied, so there are no merged reports.

## Does it pass with 16, or with 12?

A herd fills a host for a time that grows with its relays. So four networks run side by side, two at each density, with `verifier_niceness` at its default.

| Relays on a host | Idle | Worst p99 by courier; without; by `sendrawtransaction`, s | The herd's median; p99, s | Late |
|---|--:|---|---|---|
| [16](../results/scale/rehearsals/156-storm-1.txt) | 38% | 0.39; 0.30; 0.58 | 3.5; over 15 | 2,804 closes or more |
| [16](../results/scale/rehearsals/156-storm-2.txt) | 37% | 0.39; 0.31; 0.55 | 3.5; 11.3 | 12 of 249 timed closes |
| [12](../results/scale/rehearsals/128-storm-1.txt) | 44% | 0.32; 0.86; 8.4 | 2.8; 7.6 | Two rescues through the gateway, as its leader lost power |
| [12](../results/scale/rehearsals/128-storm-2.txt) | 47% | 0.30; 0.30; 0.88 | 4.6; 11.1 | 45 of 298 timed closes |

**All four failed, and our guess was wrong.** The herd's time hardly follows the density. It is nearly all before the acknowledgement, so it probably follows the speed of the largest operator's machine, and these differ by a factor of two.

## The decision

No density has passed twice, or once, so 12,000 nodes are not run. The ladder's step at 1% of the traffic is left out too.
Fewer relays would not cure either failure. So [the large run](large-run.md) has the largest network that leaves a quarter of the CPU idle, which is 4,624 nodes at 20 to a host, and we expect its herd to be late.
It asks what 24 machines cannot: whether rescues, blocks and a builder's cost stay as they are with 25 times the couriers and carriers, and with longer paths for gossip.

Since the third rehearsal, `ferro net host` spares a group's members the relays' `nice`, which eases those runs a little.

The rehearsals [went on once relays had the feed](rehearsals-with-faults.md).
