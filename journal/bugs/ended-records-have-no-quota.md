# ended-records-have-no-quota

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang, security
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `ended_records_have_a_quota_and_bumps_and_abandonments_still_fit`

## How it showed

A wallet could fill the disk by abandoning unknown txids, or by submitting and abandoning in a loop.

## Cause

Only open records counted toward a quota, and an abandoned one stays until a block settles it.

## Fix

Ended records have [a quota of their own](../../crates/node/src/saved/calls/quota.rs), twice that of open ones. Payments and abandonments of unknown txids stop at three quarters of it.
Packages, ladders, bumps, and abandonments of what is saved always fit. Dropping the oldest was considered instead, but a repair would then bring back as open what only those had ended.

## Cost

At first a full quota refused packages too, and so could cost a rescue. Now a wallet that submits and abandons packages in a loop can fill its own node's disk. A stranger cannot.
