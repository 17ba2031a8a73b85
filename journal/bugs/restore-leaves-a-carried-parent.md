# restore-leaves-a-carried-parent

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the audit, in seed 11992 of the restores' model
- **Tests:** `a_restored_bump_that_had_carried_the_parent_leaves_no_remainder`

## Known issue

If a package is bumped without its parent between a loss and the restore, that parent can stay saved although the backup has ended it. Abandon it by its own txid.

## How it showed

A package is bumped by one that has the same parent, and the disk goes back to before that. The wallet bumps again without the parent, which so becomes a remainder. The restore brings the first bump, and the wallet abandons it. The parent stays saved. It was not shown on real processes.

## Cause

A remainder is a stored conclusion. The restored bump had ended the package earlier, and had left nothing.

## What failed

An imported bump was made to end a remainder whose members it all had, if no earlier bump had superseded that record. But such a bump may come later in the same backup, and the remainder was then lost for good. Two random tests showed that at once. Only [derived endings](../ledger.md#it-stops-here) are right in every order.
