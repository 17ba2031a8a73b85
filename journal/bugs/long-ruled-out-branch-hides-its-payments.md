# long-ruled-out-branch-hides-its-payments

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `payments_cross_between_builders_that_have_been_apart_for_thirty_blocks`

## Known issue

Once `invalidateblock` has kept nodes on different branches for over 24 blocks, a payment that is sent while they are cut off from each other may not cross afterwards. The same holds sooner at a relay that ruled a block out and that nobody has dialled, beyond its 512 best payments. It takes a wallet's node whose courier is off, so leave the courier on, and rule a block out at every builder together.

## Cause

[Crossing a fork](ruled-out-branch-hides-its-payments.md) reads the other branch from where it forks, and lists ours. Pruned nodes keep only 24 blocks, and the bodies of a branch that forks below those would never be deleted.
A stranger that stays apart is not synced with, since any of them can claim an old tip.

## Left to try

Nothing has been built. A pool could be synced at the peer's height without its branch, at the cost of fetching what our side has confirmed. The branch's newest blocks could be read without being stored.
