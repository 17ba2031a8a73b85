# confirmed-ladder-is-called-invalid

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_that_has_confirmed_is_taken_by_a_node_that_never_had_it`

## How it showed

A wallet tried `submitladder` again after a rung had confirmed. The node that had the record said `success`. Any other said -8, "child 1 is invalid", or refused the first child for its missing inputs.

## Cause

Each rung of a new ladder had to pass a dry run, and the confirmed one had spent the coins of the rest.

## Fix

If a rung has confirmed, the others need only double-spend each other. The ladder is saved as unverified, so that its signatures are checked if a reorganization revives it.

## Cost

The fees of such a ladder are not vetted, since its coins' values are gone. If it is revived, it has the lowest priority among records until its deadline is near, like a package that was saved when already confirmed.
