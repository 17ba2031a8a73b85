# Checking the gateway

*Since replaced by [linearizability](linearizability.md).*

## The problem

The gateway had only example tests, and the scheme behind it had only been modelled on paper records. Its promises are about
late, lost and reordered calls, which no example has. The store for saved packages had never lost power.

## How to test it

| | |
|---|---|
| The gateway in the simulator | Not built. It would repeat exactly, but the gateway's HTTP client, its timers and the real store are where we expected faults. |
| The judge of `ferro faults`, with a gateway for a node | Not built. It follows each node's own acknowledgements, and knows nothing of -20 or of stamps. Its workload and its rescue timing are reused. |
| **Real processes, a spoiling proxy, and many small histories** | Chosen. A channel has one parent and a wallet that makes one call at a time, so its model is one short file, and a failure is a story of five lines. |

Probes of the tip are spoiled twenty times less often than other calls: the gateway sends so many that no node would stay up.
Blocks are empty until the end, because a record that the chain has settled no longer shows whether it was superseded.

## What it found

**A superseded ladder came back for good**, twice in the first 25 s. Superseding is not transitive. Ladder [2, 9] is ended by
[4, 7], and that by [8, 9]. But [8, 9] does not end [2, 9], since it does not double-spend the rung that they share. A node that was
away for the middle one kept the first, and repair gave it back to the others, who had deleted the only evidence against it. The
same can happen when a cheap package ends a ladder that had ended a dearer package.

| | |
|---|---|
| Keep every superseded record, idle | Not built. It would be complete, but a loop of bumps would keep every one, outside the quota, and each bump would read all those before it. |
| A record inherits the list of what its victims ended | Not built. The list would differ between nodes, which must agree on a record to stop copying it. |
| **Keep a superseded ladder, idle, as if abandoned** | Chosen. Among packages the rule is transitive, and the mechanism was there. It does not depend on the order of arrival. |

The idle ladder goes on ending what it ended, and its idle version wins over a live copy of itself. One case is left, which no run
has met: the ladder and the *package* that ended it are together on no surviving node, and a third submission, whose dearest child is one of the
ladder's rungs, ends the package before the repair. The judge has no excuse for it.

**A status was stale, and did not say so.** With two nodes silent, the third answered with the stamp before an acknowledged
repeat. To answer -28 would leave a wallet with one node knowing nothing of its rescue, so the status now has `may_be_stale`. The
judge holds every status without it to the model.

**One source was taken for a refill.** We found this by reading. An emptied node that had copied from one fellow counted toward
the two that may say "unknown", although the package's other copy could be on the third. Now it counts only once it has copied from both.
The price: with one node down, a gateway that has restarted answers -28 in place of -5.

**A refill took 126 s**, with a goal of 120. Fetching 500 records by id walks the source's whole index, and the source's main loop did
little else. With 4,000 to a fetch it took 69 s, and the new node's main loop is now the limit. The best 10,000 come a second later.
A fetch that large records cut short was also taken for whole.

**Our wrong guess.** Replies during a refill had a p99 of 0.5 s, and we blamed the walks. It was the gateway's start, which
waited a whole second for every node to be refilled. It now waits for `copies` nodes, and 0.2 s for the rest.

The check itself was wrong twice, on its first run with real blocks. It did not know error -8 as the refusal of a ladder one of whose
rungs has confirmed. And the benchmark took a gateway's -20 for nonsense when two nodes had refused an invalid payment and the third was
silent. Both now count as refusals, and are held to the rules for those.

## Planted bugs

Each was one changed condition in the gateway, and had 40 s of the documented run with seed 1.

| Bug | Caught by | Times |
|---|---|---|
| Acknowledge at one copy | copies on disk | 476 |
| Acknowledge an abandonment at `copies` | abandonments | 168 |
| Refuse while a node is silent | a refusal saved nothing | 21 |
| Count silent nodes in -20 | -20 counts truthfully | 118 |
| Let nodes stamp submissions by their own clocks | acknowledged is never lost, and five more | 81 |
| Read from less work | reads never go back | 7 |
| Repair only a node that has been down | refills finish | 1 |
| Never tell `missed` | **not in that run**; with three faults at once, in 90 s, events | 2 |
| Trust a node as soon as it is up | **not in that run**, nor with three faults at once; with only kills and old disks, in 60 s, statuses | 3 |
| Take one source for a refill | **never**; an example test pins it | 0 |

A refill tells `saved` again, and repair closes a difference within a second, so the last three leave little to see.

## Power loss

Copies would hide a node that loses a synced write, since repair gives it back. So the store was tested twice: by the judge of
`ferro faults`, which asks each node for what that node acknowledged, and behind gateways with all three nodes losing power together.
The watchtower has the figures.
