# returning-group-publishes-a-state-revoked-at-its-stand-in

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `group_that_returns_to_its_stand_in_publishes_no_revoked_state`
- **Tests:** none

## Known issue

A group that returns to take its stand-in's merge can fire a state that was revoked meanwhile.

## How it showed

A group has state 41 in a slot, and goes down. A stand-in is restored from its backup, and acknowledges state 42, so the wallet revokes 41. The group is started after 41's locktime, to take the merge, and fires 41 at once. That revoked commitment confirms, which forfeits the channel. No clock is wrong, every step is the manual's, and no order of them avoids it: a merge needs a ready group. No page warns of it. It breaks the promise on slots.

## Cause

saved/src/watch/clearance.rs counts any complete store as sure, and an operator cannot say otherwise (docs/replication.md). Give the node a flag or setting that holds slots until a restore or `markcomplete`, and put it in that row. Until then, tell operators to empty the members and restore the stand-in's backup first. The cause is read. f7429a71 has no slots.

## Left to try

The stand-in must not acknowledge the next state until the operator has said that the old store cannot start itself.
