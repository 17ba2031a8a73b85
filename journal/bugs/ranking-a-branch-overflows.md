# ranking-a-branch-overflows

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `ranking_an_old_branch_survives_large_fees`

## How it showed

The node stopped with an overflow, in a reorganization of more than its pool holds, whose old branch had 210,000,000 coins of fees under a ladder of diamonds.

## Cause

The ranking counts a descendant once for each way to it, and bounded only the sum of the sizes.

## Fix

A sum of fees that would overflow is not made.

## Cost

None.
