# bump-ends-more-than-it-replaces

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 070efa2
- **Cases:** none
- **Tests:** `a_sibling_is_on_disk_when_the_bump_is_acknowledged`, `a_replaced_parent_is_never_offered_and_its_ladder_sleeps_until_it_confirms`, `a_conflict_of_one_child_stops_neither_its_parent_nor_its_sibling`, `one_node_keeps_its_promises`

## How it showed

After a bump and a restart, a sibling or another channel's commitment was no longer offered. So was a child whose replaced parent confirmed after all, and a package that only a ladder's unshown rung double-spent.
The first four cases of [`test_bumps.py`](../../tests/outside/cases/records/test_bumps.py) show it.

## Cause

A bump, or a conflict in the chain, ended a whole record.

## Fix

Only the beaten transactions end, and the rest go on as [remainders](../remainders.md).
