# What 120,000 nodes and 30,000 tx/s would need

These are estimates, scaled from [the run of 4,624 nodes](large-run.md) and from the simulator's cost at 12,000. Nothing of this size has been run.

| | Measured | At ten times the target | |
|---|--:|--:|---|
| A relay's cores, calm; in the storm | 0.08; 0.18 | 0.8; 1.8 | It follows the traffic, and hardly the number of nodes. |
| More, if every signature is real | 0.25 | 2.5 | That work is parallel already. |
| Its memory with a full pool | 0.45 GiB | 4 GiB | If a pool still holds two and a half blocks |
| A full block | 100 MB | 1 GB | |
| A builder's cores, calm; in the storm | 0.6; 1.1 | over 6; 11 | |
| Its links | 6,800 | 180,000 | Two for each courier |
| Its TCP segments a second, in the storm | 60,000 | over 600,000 | Its host's network failed at that measured figure. |

**Relays would do with four cores**, but their one main thread would be more than half full in the calm, and full in a storm. The pool would have to be split by cluster, or admission leave that thread.

**Builders would not do.** One thread cannot take six cores' work, and every courier cannot have links to every builder. Each builder needs a tier of ten or twenty front nodes, which hold the links, check signatures,
and hand it one stream of batches. That also restores the batching which many quiet links lose. Receipts are signed in batches and may come by any way, so the fronts need not be trusted.

**Retries must be bounded for the network, and not for each node.** At 4,624 nodes they may already have [fed an overload](bugs/slow-builders-do-not-recover.md). Ten times the nodes have ten times the budget.

**The time of a rescue need not grow.** A courier is one link and a carrier two, at any size. Gossip and blocks gain about one hop, since each node dials eight peers.
Only [a network with one honest link each and no couriers](bugs/one-honest-link-is-too-slow-at-full-size.md) gets much slower, and that is too slow today.

**It could be tested only in parts.** Real relays would need about 300,000 cores. The simulator took 67 core-minutes and 12 GiB for 14 s of 12,000 nodes at 6% of the traffic, and its cost is nodes times traffic.
So it would need 110 core-hours and about a terabyte for the same share. One builder with its fronts, against synthetic couriers on a few dozen machines, would answer the main question.
