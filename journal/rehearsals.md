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

That decides the largest network that 2,048 cores can run with a quarter idle, and one machine has neither those hosts' caches nor their tunnels. The same 24 machines run the storm with 20 to 38 relays on each of the seven.
