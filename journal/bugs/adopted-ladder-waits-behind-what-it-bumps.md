# adopted-ladder-waits-behind-what-it-bumps

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for groups
- **Cases:** `ladder_that_is_adopted_ahead_of_its_call_outbids_what_it_bumps`
- **Tests:** `a_call_replaces_the_ladder_that_it_double_spends_although_its_parked_copy_came_first`

## How it showed

A first `submitladder` double-spends another ladder, and its way to the leader is 150 ms slower than to the followers. It succeeds, but waits behind the ladder that it was to replace.

## Cause

Since the fix of [late-follower-parks-a-dear-rung](late-follower-parks-a-dear-rung.md), a ladder is parked on its least rung. The leader adopted that, and took the call itself for a repeat.

## Fix

A call that meets only its own unacknowledged copy is still a first call. If the call never reaches the leader it gets -20, and by reading the adopted ladder still waits behind the other.

## Cost

None, by reasoning.
