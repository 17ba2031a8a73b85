# forgotten-package-comes-back

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_package_stays_ended_when_only_forgotten_records_had_ended_it`, `a_sibling_of_many_forgotten_bumps_is_restored`

## Known issue

After very many bumps, `--merge` of an old backup can revive a package that they had replaced. Merge only recent backups.

## Conditions

A restore with `--merge` can bring back a record whose replacement the node has forgotten, if the replacements that it keeps have other outside coins. That takes over 256 of them, or about 1 MiB of large ones, with nothing confirmed.

## Cause

A node keeps [only so many superseded records](dearer-record-is-forgotten.md) with the same outside coins.

## What is fixed

An import is taken to be superseded if the node keeps its full number of later, superseded records with the same outside coins, and the earliest of them beats a member of it.
Its other members go on as remainders.

## Why the rest cannot be

The specification never refuses a bump for the quota, and a disk is finite. So a loop of bumps must run in bounded space, and some two different loops must leave a node with the same
state. Let each bump have a parent of its own, so that one loop has a parent which the other lacks. A lone child of that parent, saved early and then missed by this node, was superseded in one loop.
In the other nothing has ended it, and it was acknowledged. When a backup brings it, the node must answer both alike, and it keeps the package.

That leaves only the choice of the bound. A higher one would cure any given history and not the next, and each of 900,000 channels may use all of it.

## In a group

A member that was away gets the leader's records, and a group's own backup adds nothing to it: `a_backup_adds_nothing_to_its_own_group_and_fills_an_empty_one`. Only `--merge` can bring a package back.

## Left to try

Only deciding is impossible. With its highest forgotten stamp, a node could list older lines as disputes and import none of them.
