# Finding peers: our own address messages, and a graph without hubs

**The problem.** 12,000 nodes start from three bootstrap addresses. The graph that comes out decides
how many hops a package takes and how much the busiest node pays, and an attacker will try to shape it.

**Why not Kademlia.** It finds a given key, and we want a random sample. Its buckets are filled by ids,
which an attacker chooses freely. And libp2p's runs on sockets and timers, so the simulator could not
attack it. It was not built. Two messages, `WantContacts` and `Contacts`, do the job.

## The shape of the graph

`cargo test --release -p ferro-relay shape_at_full_size -- --ignored --nocapture` runs the real
`Peers` code alone, **simulated**: 12,000 nodes, 47 to a host, 40 builders, 8 outbound links, joining
evenly over 1, 30 or 120 s (one seed each). For comparison, a graph in which every node picks 8 others
uniformly has a mean of 3.69 hops, at most 5, and at most 29 links at a relay.

| Version | Joining | A relay's links: median, p99, max | Hops: mean, max |
|---|---|---|---|
| First (7d2e984) | 1 s | 16, 25, 67 | 4.44, 7 |
| | 30 s | 13, 65, 108 | 3.70, 5 |
| | 120 s | 13, 75, 108 | 3.64, 5 |
| Now (3cec076) | 1 s | 15, 29, 38 | 4.35, 7 |
| | 30 s | 14, 33, 53 | 4.12, 7 |
| | 120 s | 14, 33, 46 | 4.11, 6 |

From the start, a node with 12 inbound links handed a caller its contacts and sent it on, and a caller
insisted only after three such detours. We thought that was enough to prevent hubs, and the tests at
400 nodes agreed. At full size one relay in a hundred had over 65 links, four times the usual load. The
cause we suspected was that nodes passed on the peers that they had *reached*, even those that had just
sent them on, so the well-known became better known. Now they pass on those who *called* them first,
since every node calls about equally often, and a bootstrap node keeps 512 callers instead of 48. The
changes were made together, so we do not know the share of each.

It cost 0.4 of a hop: hubs are short cuts. And it is still 0.4 to 0.7 of a hop short of a uniform graph,
probably because the old nodes are full, so a newcomer links mostly to those who came shortly before
it. Replacing a good link now and then would mix the graph, but each new link costs a sweep of the
pool, and could throw away a node's one honest peer. We did not try it.

## Mending a partition

Refilling broken slots is not enough. By the time a partition heals, each side has filled its slots
with its own nodes, and nothing makes the halves meet. So a node keeps redialling the peers that it
lost, every second at first and every ten for an hour, and one that answers takes its slot back, [and no other](bugs/one-host-takes-every-outbound-slot.md). A peer
that closes a link on purpose says `Goodbye` and is not redialled. The same rule gives a restarted node
its inbound links back even if its disk was wiped.

## Poisoning, and what stays open

Contacts are taken only in answer to our own question, are never passed on second-hand, and count
against the teller's address group both for space and for the chance of being dialled. In
`a_flood_of_hearsay_gets_one_share`, 10,000 lies from one teller in four displace no honest entry and
win under a third of the draws.

- Where the attacker shares an address group with everyone, as on loopback, groups protect nothing. What
  is left is that old entries tend to stay, and that useful and old inbound peers are not evicted.
- Being sent on is a lever: an attacker who makes honest nodes look busy, and never says busy itself,
  gets up to three extra draws for a slot.
- A node with an empty book believes its bootstrap node.
