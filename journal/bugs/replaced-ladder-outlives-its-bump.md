# replaced-ladder-outlives-its-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_ladder_stays_ended_in_a_copy_that_lacks_its_conflicted_bump`

## How it showed

A ladder was replaced by a child that also spent an output of the parent. Somebody else took that output, so the bump was conflicted and the ladder was not. 144 blocks later, a refill or a restore brought the ladder back, and its top rung confirmed.

## Cause

Blocks end a record by its own fate. The bump was the only evidence against the ladder, and it went first.

## Fix

When a record is conflicted, whatever it has superseded and the chain has left open is marked as abandoned, which exports carry. That is done at once, since a later restore may find the bump buried, and again when the record ends.

## Cost

Such a record is listed as `abandoned`, and stays so if a reorganization revives its bump and that bump's only disk is lost. Each look at a conflicted record searches the index for its coins. An earlier version left no mark, so its backups, and records whose bumps it has already buried, can still come back: abandon those.
