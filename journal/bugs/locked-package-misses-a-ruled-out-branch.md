# locked-package-misses-a-ruled-out-branch

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as W3 in `watching+group-of-five`
- **Cases:** `locked_package_misses_a_branch_that_is_kept_apart`
- **Tests:** none

## Known issue

While `invalidateblock` keeps a few builders on their own branch for over 24 blocks, a timelocked package that the others have confirmed may not reach them. Rule a block out at every builder together.

## Conditions

The package has confirmed on its node's branch, and its lock ends later on the other. The courier does not help. Nothing is lost: if the other branch wins, the record is revived and offered at once.
In the promise check, 14 armed packages waited about 18 s for that.

## Cause

The builder gets two chances, and both come too early. A courier keeps a confirmed package only until the builder has answered, and `non-final` is an answer.
The builder also reads the other side's blocks. It reads a stored branch again after each of its own blocks, but [a long one](long-ruled-out-branch-hides-its-payments.md) only once.
With a short branch, or one that the builder had stored, the case passes.
