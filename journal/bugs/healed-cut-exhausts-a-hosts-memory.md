# healed-cut-exhausts-a-hosts-memory

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [the second run of 12,000 nodes](../second-run-of-12000.md)
- **Cases:** `no_node_dies_in_a_large_runs_cut`
- **Tests:** none

## Known issue

A relay on the losing side of a cut can take 750 MiB while it switches between full blocks, where the lab allows it 500. On a crowded host the kernel then kills some.

## How it showed

A quarter of the hosts were cut off for a minute, and made a block of their own. From 22 s after the healing, 275 relays died, on all 57 such hosts and on no other. The three whose kernels we asked had each killed four or five processes for memory. They had 52 relays and 32 GB. Twenty-five also filled their disks for a time.
Seven rescues were later sent to three of those relays, which nothing had started again. The first run of 12,000 nodes did not report a death.

## Cause

Not traced. Relay 768 had 600 MB during the cut, while the median relay had 480. It grew from 605 to 717 in the 17 s before it died, still on its old tip, with no more in its pool or its links. So the blocks of the other branch are the likeliest cause.
[Undone blocks now stay in memory](../tracing-a-switch.md), and [block jobs always give way](../operators-share.md), so that whole blocks may wait longer. Either could have made it worse.

## Left to try

Measure one relay's peak while it leaves a full block for two others, beside d8508d99, and make that the case. Hold one block's transactions at a time.
It has no case on one machine yet. Its case reads a large run's reports, so CI leaves it unproven.
