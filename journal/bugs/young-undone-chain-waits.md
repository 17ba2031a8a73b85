# young-undone-chain-waits

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for undone-chains-hold-up-other-records
- **Cases:** none
- **Tests:** `a_young_cheap_chain_does_not_wait_for_the_looks_at_older_undone_chains`, `an_old_sweep_does_not_wait_for_the_looks_at_undone_chains`, `a_ladder_climbs_before_the_looks_at_the_better_records_that_a_block_confirms`, `a_ladder_near_its_deadline_climbs_before_dearer_ones_that_are_far_from_theirs`

## How it showed

A reorganization undid six blocks of 30 wallets' chains of change. A cheaper wallet had begun its chain only two blocks before. When a block confirmed its first 64, its next payment and a ladder on its end took 20 to 36 s to reach a builder. With 200 wallets, a ladder that was no part of any chain took 7 to 12 s to climb.

## Cause

The [line of bulky records](undone-chains-hold-up-other-records.md) served its best and its oldest. A record that was neither waited for the vain looks at nearly all the others. The lone ladder waited for the looks at all the better records that the block had confirmed.

## Fix

The line also serves the record that had the fewest unconfirmed transactions at its last look. That is the head of a chain, whatever its age. When a head can move again, the far end of its chain is next, since one look at that offers all that the pool has room for. Ladders stand first in that order. Pooled kin are no longer taken for bulky.

After a block, up to 256 climbing ladders have their looks before other records. At first they ranked with those near their deadlines, and left the bulky line. A black-box check of the fix had 256 bulky ones hold a top rung back for 20 s, and past its deadline. Now they come second, and bulky ones stay in their line.
That black-box check's case was run again on a release build of 96c7375, with 256 ladders of 64 rungs on an undone chain of 600. The top rung came 1.1 and 0.8 s after its block, where it had taken 21.7 and 19.8 s.

Going by depth in the place of age was tried. It made an old, wide record wait, so both orders stay.

## Cost

The best bulky record has one turn in six, and not one in four. The waits above are now under a second. [A young, wide record still waits](wide-record-waits-behind-undone-chains.md).
