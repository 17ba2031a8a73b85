# heartbeat-makes-a-returning-member-pay

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the case of an earlier bug, which failed now and then
- **Cases:** `member_that_was_cut_off_from_all_shows_no_rung_of_an_ended_ladder`
- **Tests:** `a_member_that_gets_heartbeats_before_blocks_shows_no_rung_of_an_ended_ladder`

## How it showed

A member that came back from an outage of under 4 s could broadcast the top rung of a ladder that was ended meanwhile.

The case of [returning-member-pays-an-ended-ladder](returning-member-pays-an-ended-ladder.md) failed in 2 runs of 4 on busy cores, once with f7429a71. With four copies at a time on four cores, it failed in 8 runs of 24. The builder then held 1,024,000 sat where 1,500 were due.

## Cause

Deadlines go by the height that most builders have signed, and the wait of 0.5 s began only when a block was connected. The builder's link delivers the heartbeats and the blocks that it has held, and a block takes longer to act on. So the heartbeat brought the deadline near while the member had no restraint. A silence of over 4 s hides this, since any heartbeat then begins a wait of 2 s.

The first guess was that busy cores kept the member's links from returning within 0.5 s. Times taken around each step ruled that out. In the failed runs whose times were read, the top rung was at the builder 0.11 s after its link had returned, when the other links had been back for 0.01 s. The member of a run that passed found its leader in 0.04 s.

This is not the member that stays cut off from its group and hears the builders. That one still pays at the deadline, after its wait.

## Fix

Before the saved packages get any input, a member's log is told the height that deadlines go by. A rise counts as a block. That covers the tip, heartbeats, and the headers that a full disk keeps from the tip.

Beginning the wait where a heartbeat is heard would have missed the last of those. It would also have begun one for each builder that names the same block.

The test withholds the blocks, and so failed every time. After the fix the case passed 40 runs of 40, under the same load.

## Cost

A member without a leader also waits up to 0.5 s after the heartbeat that brings a deadline near. A member finds the median of the builders' heights once more for each input of its saved packages, which was not measured. A lone node does neither.
