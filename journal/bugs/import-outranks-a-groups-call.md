# import-outranks-a-groups-call

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a comparison of the specification with that of 5c6418f6
- **Cases:** `group_orders_its_abandonment_and_an_import_by_their_stamps`
- **Tests:** `a_group_orders_an_import_from_elsewhere_by_its_stamp`, `group_orders_its_abandonment_and_an_import_by_their_stamps`

## How it showed

A group abandoned a payment, and was given another node's later copy of it. The payment was live again. 5c6418f6 promised that every call to a group is later than any import.

## Cause

[An earlier fix](group-on-old-disks-overrules-its-backup.md) left all imports without a fork to their stamps.

## Fix

All of a group's calls are [lifted](../forks.md) above such an import. Only the group's own backup keeps its place among them.

## Cost

At first that also [undid the calls at a node that had stood in for the group](group-undoes-its-stand-ins-calls.md).

## Since then

That promise was withdrawn with [the lifts](../one-stamp.md). An import from another store now goes by its stamp, and the tests hold a group to that in both directions.
