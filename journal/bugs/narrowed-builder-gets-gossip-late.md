# narrowed-builder-gets-gossip-late

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [the second run of 12,000 nodes](../second-run-of-12000.md)
- **Cases:** `no_package_is_late_in_a_large_runs_storm`
- **Tests:** none

## Known issue

While a builder's line has less than half the room that it needs, payments, and rescues from a node with no courier and one honest peer, can reach it only when the line is free again.

## How it showed

Six builders of 40 had 20 Mbit/s for 15 s, after 50. Eighteen rescues from the node with one honest peer took 10.1 to 14.1 s. Each was due in the first five seconds of that, was at some builder within 0.1 s, and reached builder 10 within a second of the line's being freed. Builders 7 and 8 gave no answer in time. Twenty of the network's own packages took up to 15.1 s, all of them payments.
Every other class of rescue was on time, in up to 9.0 s. The rehearsal of 432 nodes had the same fault, and nothing late.

## Cause

Not traced. At the first reading, five seconds in, each of those three said that it was narrow and short, with a window of about 200 kB a second. That node's rescues have no courier and no honest carrier, so by reading they reach a builder only by gossip, and no fellow gives them on as it does a carried one. They would then wait among the payments, for which the window has too little room.

## Left to try

Make a case from `lab/tools/narrow-builder`, with such a node. Have a builder give a contract's package to its short and narrow fellows however it came, and have a narrow one pull those first.
It has no case on one machine yet. Its case reads a large run's reports, so CI leaves it unproven.
