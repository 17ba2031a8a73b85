# new-leader-disarms-a-fired-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** a model's test of kills, after [the same loss at a lone node](abandonarmed-and-a-kill-lose-a-fired-justice.md)
- **Cases:** `fired_justice_outlasts_a_change_of_leader_and_abandonarmed`
- **Tests:** `a_firing_is_told_once_it_is_durable`, `a_sole_survivor_keeps_only_the_justice_that_it_fired_before_the_disarming`

## How it showed

The leader had two blocks that its followers lacked, each with a cheat. The gateway said that the second justice was `pooled`, with `copies` of 2 or 3 and no `may_be_stale`. The leader was then killed. The status went back to `armed`, and the wallet's `abandonarmed`, which was to clear the channel's other states, was committed. Once all members were back and had the cheat, the justice was -5 at each. With a second before the kill it stayed.

`abandonarmed` is to leave what has fired, and a group is to answer as one node with one disk would.

## Cause

A firing is only parked at the leader until it is handed in, which rests for 250 ms after each round (`crates/saved/src/calls/member/parking.rs`). A status reports it at once, with copies that it does not have. [The earlier fix](abandonarmed-ends-a-groups-fired-justice.md) logs only the present leader's firings before a disarming. The gateway did not keep the status or the call from a leader with fewer blocks. The old leader then drops its firing as too late (`end_firings` in `watch/removal.rs`). By reading, a cheat that only the leader's pool has does the same, and so does a lone node's restart between the status and the call.

## Fix

[A firing is told once it is committed](../firings.md), and is handed in without the rest. A member without a leader tells of it once its own disk has it. That justice is adopted when the member returns, if it fired before the disarming.

## Cost

A status or an event that follows a firing waits for one commit, for up to 5 s. A member that was cut off with a slow clock may keep a justice that it fired just after the disarming, which had not succeeded at every member. The format is the same.
