# own-stamp-goes-back

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `status_is_of_the_newest_package_after_the_clock_was_set_back`
- **Tests:** `a_call_is_the_latest_after_the_clock_was_set_back`

## How it showed

After a clock was set back by an hour, a confirmed rescue read as conflicted.

## Cause

A status is that of the highest stamp. A stamp was raised only above the records that the call would end or repeat, and a bump with another coin ends none.

## Fix

A call also gets above the newest live record that shares a member with it. A node does that by itself, and tells a gateway.

## Cost

One more read, and through a gateway one more round trip, when a clock is behind.
