# junk-through-a-node-demotes-its-rescue

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's trial on real processes
- **Cases:** none
- **Tests:** `junk_through_a_node_does_not_make_its_rescue_junk`

## Conditions

A stranger asks the node to carry 100 unpaid transactions a second, on a new link each second, and asks each of its carriers to carry 1,000. A rescue of 8 kB, which the carrier's floor keeps out, had not arrived after 20 s.
Before carriers had an allowance for junk it took 0.02 s. Rescues of 0.4 and 1.3 kB slipped in between the bursts of the same flood.

## Cause

A carrier judges a link by all that comes by it. What the node passes on for fresh strangers has a high rank, so it loads the node's link, and the node's own unpaid parcel then counts as junk.
The allowance for junk has no queue, so small requests take it before it has room for a large one.

## Fix

A carrier keeps the load of a neighbour's own requests apart from that of those which it passes on. Up to 16 KiB, a lighter request has no advantage.
