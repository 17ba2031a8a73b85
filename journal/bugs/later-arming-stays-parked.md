# later-arming-stays-parked

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the simulator of a watchtower's group
- **Cases:** none
- **Tests:** `a_watchtower_s_group_answers_as_one_node_and_shows_nothing_that_has_ended`

## How it showed

In seeds 100096 and 100280 of `ferro sim tower`, a member of the mended group kept one record parked for good.

## Cause

It had fired a later arming of a record, and the log had then adopted another member's firing of an earlier one. By the armings' stamps, the member's copy was news. The leader's last step went by the order of adoption instead, and took it for known. So the later arming's terms never reached the log.

## Fix

The stamps alone decide between two firings.

## Cost

None.
