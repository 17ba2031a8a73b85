# forgotten-package-comes-back

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_backup_adds_nothing_to_its_own_group_and_fills_an_empty_one`

## Conditions

An old backup, or a node that was long away, can bring back a package or ladder whose replacement the nodes have since forgotten. It takes over 256 later replacements, or about 1 MiB of large ones, with nothing confirmed, and none of those that are kept may supersede it; for a ladder, 256 KiB of its own rungs submitted one by one will do. Abandon a ladder before you replace it, which holds for good.

## Cause

A node keeps [only so many superseded records](dearer-record-is-forgotten.md) with the same outside coins.

## Why no fix was possible without a log

The specification never refuses a bump for the quota, and a disk is finite. So a loop of bumps must run in bounded space, and some two different loops must leave a node with the same
state. Let each bump have a parent of its own, so that one loop has a parent which the other lacks. A lone child of that parent, saved early and then missed by this node, was superseded in one loop.
In the other nothing has ended it, and it was acknowledged. When a backup brings it, the node must answer both alike, and it keeps the package.

That leaves only the choice of the bound. A higher one would cure any given history and not the next, and each of 900,000 channels may use all of it.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
A member that was away gets the leader's records, and a group's own backup adds nothing to it: `a_backup_adds_nothing_to_its_own_group_and_fills_an_empty_one`. Only `--merge` can bring a package back.
