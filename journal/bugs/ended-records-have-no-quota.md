# ended-records-have-no-quota

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang, security
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `ended_records_have_a_quota_and_bumps_and_abandonments_still_fit`, `a_loop_of_rescues_and_abandonments_keeps_to_the_quota_and_late_calls_stay_void`

## How it showed

A wallet could fill the disk by abandoning unknown txids, or by submitting and abandoning in a loop.

## Cause

Only open records counted toward a quota, and an abandoned one stays until a block settles it.

## Fix

Ended records have [a quota of their own](../../crates/saved/src/calls/quota.rs), twice that of open ones. Payments and abandonments of unknown txids stop at three quarters of it.
Packages, ladders, bumps, and abandonments of what is saved always fit. Dropping the oldest was considered instead, but a repair would then bring back as open what only those had ended.

## Cost

At first a full quota refused packages too, and so could cost a rescue. Then a wallet that submitted and abandoned packages in a loop could fill its own node's disk.
No repair copies records any more, so beyond the quota a node now [forgets](../../crates/saved/src/trimmer.rs) ended records that are over a minute old. Only `--merge` can bring back what they had ended.
