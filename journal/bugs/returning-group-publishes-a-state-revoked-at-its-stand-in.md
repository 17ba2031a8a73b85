# returning-group-publishes-a-state-revoked-at-its-stand-in

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `group_that_returns_to_its_stand_in_publishes_no_revoked_state`
- **Tests:** `a_group_that_returns_to_its_stand_in_by_the_manual_fires_only_the_latest_state`, `a_stand_in_takes_no_new_state_until_the_operator_has_spoken`, `one_doubted_member_holds_its_whole_group`, `no_history_acknowledges_a_sequence_and_shows_a_lower_one`

## How it showed

A group has state 41 in a slot, and goes down. A stand-in is restored from its backup, and acknowledges state 42, so the wallet revokes 41. The group is started after 41's locktime, to take the merge, and fires 41 at once. That revoked commitment confirms, which forfeits the channel. No clock is wrong, every step is the manual's, and no order of them avoids it: a merge needs a ready group. No page warns of it. It breaks the promise on slots.

## Cause

Any complete store counted as sure, and an operator could not say otherwise.

## Fix

A stand-in takes no new sequence until its operator says that the old store cannot start by itself. `ferro node --doubt` then has that store [hold its closes](../held-closes.md) when it returns.

## Cost

Two more steps for the operator, and wallets must arm their closes again after the return. Channels cannot advance at a stand-in until its `markcomplete`.
