# unseen-package-stays-open

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_bump_ends_a_package_that_another_writer_left_on_another_disk`

## Known issue

A package or ladder can stay open beside its acknowledged bump, and so be offered again or climb. The bump must come through another gateway or after a restart, and the package must have got error -20 or lost one of its disks, as when a backup is restored after the bump; if `copies` is no majority, it is enough that its nodes are down or slow. Abandon a ladder that got -20 before you replace it, and restore before you bump; afterwards, repeat the bump or abandon the package. An abandonment that gets -20 can miss its package too, even on a disk that the error counts, so send it again until it succeeds.

## Cause

A call [ends only what it has seen](clock-ends-an-acknowledged-package.md), and none of the nodes that acknowledged the bump had the package. An abandonment succeeds only on every node, so it misses a package only if that got -20 *and* a disk was lost. One that gets -20 itself can miss any package, even on a disk that it counts, so it must be sent again.

## Tried

No rule can tell this history from its mirror. P gets -20 and is on the first node alone, and then its bump Q is acknowledged by the other two: P should end. Or Q gets -20 and is on the third node alone, and then P is acknowledged by the first two: P must live.
With a wrong clock, the two records are the same in both. They are the same too if both calls are acknowledged, in either order, and the node that they share is emptied in between.
Going by stamps ended P in all four, which lost acknowledged packages. So P is kept. `ferro faults --gateway` reports this case on a line of its own.
