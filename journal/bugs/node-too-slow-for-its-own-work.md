# node-too-slow-for-its-own-work

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `builders_that_cannot_judge_even_the_best_packages_hold_them_in_time`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

A node with too little CPU to validate the blocks and judge its own wallets' packages falls ever further behind, so that those packages are late or are answered with -28. They are also late if a builder cannot judge even the packages that promise 3 covers. Give each node a core of its own, and have the wallet turn to another node when one is slow to answer.

## Cause

A node [sheds gossip](starved-relay-makes-payments-late.md) first. This is the work that is left when it has.

## Why no fix is possible

A builder holds a package only once it has judged it, or its templates could be invalid. If those packages arrive at twice the rate at which it can judge them, then after 30 s it has 30 s of them left, in any order.

A relay may not skip blocks, since the specification has every node validate each. If they and its wallets' calls take more CPU than it has, one of the two backlogs grows without bound. If that is the calls, they are late.
If it is the blocks, take two histories that differ only in whether a block that the node has not reached spends a package's coin. One calls for an acknowledgement and the other for a refusal, so it may give neither.
Nor may it send the package unjudged, because a refused package must change nothing.
