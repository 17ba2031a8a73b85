# firing-hides-a-first-submission

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the audit, in seeds 11254 and 13642 of the restores' model
- **Tests:** `restores_leave_what_one_node_would_hold`

## How it showed

A package is abandoned, armed again, fired, and then submitted. That submission passed for a repeat of the call from before the abandonment, so a cheaper package from in between stayed saved beside it. It was not shown on real processes.

## Cause

A firing keeps the first call of the copy whose place it takes, and the submission took that over. In 11254 the copy had been abandoned. In 13642 the abandonment came with a later restore, and no stamp was kept to fall back on, since only firings had repeated the first call.

## Fix

A submission goes back no further than the arming, if an abandonment lies before that. And the first submission behind firings is kept as the call to fall back on.

## Cost

One look in the index for each txid, when a fired record is submitted.
