# record-that-a-follower-fired-stays-armed

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of groups under faults
- **Cases:** `record_that_a_follower_fired_is_no_longer_armed`
- **Tests:** `what_another_node_has_fired_is_no_longer_armed_where_its_parent_is_missing`, `record_that_a_follower_fired_is_no_longer_armed`

## How it showed

A cheat was in a follower's pool, and not in the leader's. The group offered the justice, but `listarmed` still had it, and `abandonarmed` announced its end.

## Cause

Each member marked only the rows that it had fired itself.

## Fix

Each new record wakes the rows that share a txid with it. A row whose successor is durable counts as fired, whoever fired it, and is removed. No listing shows a fired row.

## Cost

One lookup in the rows' index for each saved transaction, while any record is armed. It was not measured.
