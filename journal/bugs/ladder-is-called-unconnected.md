# ladder-is-called-unconnected

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `a_remembered_parent_of_a_higher_rung_spoils_a_ladder`
- **Tests:** `a_remembered_parent_joins_only_the_rungs_that_spend_it`

## How it showed

A valid ladder was refused as `package-not-connected` for ten minutes, if only its dearer rungs spent a transaction that had been refused for its fee.

## Cause

Pairing put every remembered transaction among the ladder's parents, which are part of every rung.

## Fix

Only what every rung descends from joins the parents. The rest is saved as ancestors, and each rung is judged with its own.

## Cost

None.
