# late-batch-abandons-a-later-submission

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `a_late_batch_does_not_abandon_what_a_later_call_has_saved`

## How it showed

A batch submitted a package and abandoned it, and both calls got -20. The wallet submitted the package again, and that was acknowledged. The batch then arrived, and the package was gone.

## Cause

A late submission that meets a later copy of its record passes for a repeat. A batch knows the records of its own calls, so its abandonment then took that copy for the batch's own.

## Fix

A record that repeats a later call does not become known to the batch.

## Cost

A batch that is sent again after a lost reply may get -20 for a call that ends its own earlier record.
