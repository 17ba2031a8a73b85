# abandonarmed-ends-a-later-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `abandonarmed_that_waits_for_a_member_does_not_end_a_later_arming`

## How it showed

`abandonarmed` had removed a record, and was waiting for a slow member. The record was armed again, and that was acknowledged. When the first call returned, the record was gone.

## Cause

After 300 ms the call writes a tombstone for each removed row, for the members that are behind. That was later than the new arming.

## Fix

The call looks again just before each tombstone, and writes none for what is armed or saved by then.

## Cost

Two look-ups for each tombstone.
