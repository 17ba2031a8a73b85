# abandonarmed-ends-a-groups-fired-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of armed records
- **Cases:** `abandonarmed_leaves_a_justice_that_has_just_fired`
- **Tests:** `abandonarmed_leaves_a_record_that_has_just_fired`, `abandonarmed_leaves_a_justice_that_has_just_fired`

## How it showed

At a healthy group, a wallet saw its justice `pooled` and called `abandonarmed` to clear the channel's other states. Of 12 channels in a row, 9 to 11 lost that justice. 5c6418f6 kept them.

## Cause

A fired record is only parked until the leader adopts it, and a member rests 250 ms after each hand-in. `abandonarmed` removed its row meanwhile, and every member then ended its parked firing as one that had come too late.

## Fix

A leader's own firings enter the log before any call that bears on them. So the leader proposes the channel's fired records ahead of the entry that removes their rows.

Letting the leader keep its parked copy would have passed the case, but would have left the justice on one disk.

## Cost

None was measured. A record that a follower has fired, from a block that the leader still lacks, counts as armed.
