# arming-again-after-firing-is-dropped

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of saved records
- **Cases:** `arming_again_keeps_the_old_deadline`, `arming_again_keeps_a_bad_witness`
- **Tests:** `arming_again_after_the_firing_gives_the_new_deadline`, `arming_a_submitted_ladder_gives_the_new_deadline`, `arming_again_after_the_firing_mends_a_bad_witness`, `arming_again_keeps_the_old_deadline`, `arming_again_keeps_a_bad_witness`

## How it showed

A ladder that had fired was armed again with 4 blocks in place of 100. The call succeeded, and the deadline stayed. A good witness was thrown away in the same way, and the bad one kept.

## Cause

A firing did nothing if any wanted record had the same txids, and took that record for the row's successor.

## Fix

A fired record keeps the stamp of its arming. Only a copy of that call or a later one is a row's successor. An earlier copy is replaced by the code that imports use, which keeps its ancestors, its rung and its proven witnesses. That covers a copy that was submitted, too. A group adopts a fired record exactly if its call is later than the logged copy's.

The new `blocks` count from the same block as the old ones.

## Cost

A fired record is 17 bytes longer, under a new tag. See [the design](../stamped-rows.md).
