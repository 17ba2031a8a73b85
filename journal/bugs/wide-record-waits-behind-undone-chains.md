# wide-record-waits-behind-undone-chains

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fix for young-undone-chain-waits
- **Cases:** none
- **Tests:** `a_young_sweep_does_not_wait_for_the_looks_at_undone_chains`

## How it showed

After a reorganization that undoes thousands of a node's own payments in long chains of change, a cheap, recent package with more than 64 undone ancestors can take over ten seconds to come back once a block has confirmed them. So might the next payments of those chains, if there are many hundreds of them. Nothing is lost. Use a ladder for anything with a deadline.

## Cause

Only a look tells that a record is no longer [bulky](undone-chains-hold-up-other-records.md). Their line serves the best, the oldest and [the shallowest](young-undone-chain-waits.md). A sweep of 200 deposits can be none of those, and then waits for thousands of vain looks. With six undone blocks it took 9 s among 30 wallets, and 14 s among 60. The next payments of 200 wallets took 4 s.

## Fix

The reading of each block counts how many of a bulky record's transactions it confirms, and takes those off its depth. So whatever a pool would now take comes before every vain look.
The test counts turns. The 9 and 14 s were not timed again.
