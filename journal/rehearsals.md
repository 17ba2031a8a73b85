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

So the rest goes by packets, at about 14 µs each: an idle host, with a sixteenth of the packets, spent a fifth as much on them. A relay sent 1,600 to 1,900 TCP segments a second, and 92% of those on its gossip links.
The step failed, and the cure is ours: fewer and larger writes. Of a relay's own time, 8% went to zeroing fresh pages. On these full hosts 7 of 382 timed payments were late, with nobody attacking.

## Does the storm fit at 51 relays to a host?

One machine runs 48 nodes on 32 cores, with eight builders and no tunnel. It cannot say how idle a host of 51 relays on 8 cores is under every attack, with 40 builders and real power cuts.
So 401 nodes play the whole timetable on 24 machines, of which seven hold the relays. To go on, those must be a quarter idle, and the gates must pass twice.
