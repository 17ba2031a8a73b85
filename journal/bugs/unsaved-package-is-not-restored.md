# unsaved-package-is-not-restored

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_package_that_is_woken_in_vain_again_and_again_is_not_forgotten`, `a_bump_s_victim_returns_if_a_reorganization_locks_out_the_bump`

## How it showed

By reading, and now by the tests. A displaced package whose wallet's node was down did not come back after an attacker had woken it in vain a few times. Nor did the victim of a fee bump,
when a reorganization made the bump's lock time unmet.

## Cause

A package was forgotten once its retries had used up its credit, so that small replacements could not make the pool retry its whole store. A plain bump's victim was never kept.

## Fix

A package that has used up its retries stays. All such packages share 16 retries a second, oldest first, and each has one after every block. A bump's victim is kept if the bump may have a lock that it lacks.
The bump inherits its credit, so it is the first to go from a full store.

## Cost

Under that attack a package can come back late, by a block at most. The store is still bounded in bytes.
