# forgotten-package-comes-back

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_package_stays_ended_when_only_forgotten_records_had_ended_it`

## Known issue

An old backup, or a node that was long away, can bring back a package or ladder whose replacement the nodes have since forgotten. They remember the last 64 replacements, fewer of packages over 4 KB and only two at 90 KB, and none of those may supersede it: they all pay less, are all rungs of that ladder, or replace only its parent. Abandon a ladder before you replace it, which holds for good.

## Cause

A node keeps [only so many superseded records](replaced-package-comes-back.md) with the same outside coins. Where fees only rise, those end all that the earlier ones did.
But a ladder ends others at its dearest rung and is ended at its cheapest, so fees can fall. And a ladder's own rung does not end it.

## Tried

Without a cap, a loop of bumps fills the disk, since a bump is never refused for the quota. With any cap, a forgotten package looks like an acknowledged one that this node has missed.
