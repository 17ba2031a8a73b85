# import-outranks-a-groups-call

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a comparison of the specification with that of 5c6418f6
- **Cases:** `group_keeps_its_abandonment_against_an_import_with_a_later_stamp`
- **Tests:** `in_a_group_every_call_is_later_than_an_import_from_elsewhere`, `a_group_s_calls_follow_every_other_store_but_its_stand_in`, `group_keeps_its_abandonment_against_an_import_with_a_later_stamp`

## How it showed

A group abandoned a payment, and was given another node's later copy of it. The payment was live again. 5c6418f6 promised that every call to a group is later than any import.

## Cause

[An earlier fix](group-on-old-disks-overrules-its-backup.md) left all imports without a fork to their stamps.

## Fix

All of a group's calls are [lifted](../forks.md) above such an import. Only the group's own backup keeps its place among them.

## Cost

At first that also [undid the calls at a node that had stood in for the group](group-undoes-its-stand-ins-calls.md).
