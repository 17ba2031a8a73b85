# forgotten-package-comes-back

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_package_stays_ended_when_only_forgotten_records_had_ended_it`

## Known issue

An old backup, or a node that was long away, can bring back a package that was replaced more than 64 replacements ago. None of the 65 latest may pay more than it did, as when a dear ladder was followed by cheaper ones. Abandon such a package, which holds for good.

## Cause

A node keeps [64 superseded records](replaced-package-comes-back.md) with the same outside coins. Where fees only rise, those end all that the earlier ones did. A ladder ends others at its dearest rung and is ended at its cheapest, so fees can fall.

## Tried

Without a cap, a loop of bumps fills the disk, since a bump is never refused for the quota. With any cap, a forgotten package looks like an acknowledged one that this node has missed.
