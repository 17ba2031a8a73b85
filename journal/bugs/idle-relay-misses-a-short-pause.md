# idle-relay-misses-a-short-pause

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `an_idle_relay_notices_a_pause_of_just_over_a_second_whenever_it_begins`

## How it showed

An idle relay that was paused for less than two seconds could answer from its old tip, without asking its peers first.

## Cause

It slept for up to a second at a time, and could not tell that from a pause. Only builders woke more often.

## Fix

Every node runs at least four times a second, so any gap of over a second is a pause. The rule that allowed for sleep is gone.

## Cost

An idle relay wakes three more times a second. A pause of under a second still goes unnoticed, like a slow link.
