# gateway-is-200-while-nothing-can-be-saved

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `gateway_is_not_healthy_while_its_lone_node_cannot_save`, `gateway_is_not_healthy_while_its_group_refuses_every_package`
- **Tests:** none

## Known issue

A gateway's `/health` can be 200 while every package gets `storage-failed`.

## How it showed

- **Steps:** Put a gateway before a node, and fill the node's disk. Or fill a group's `saved.quota_bytes`.
- **Expected:** 503, as at each node. **Got:** 200 with `degraded`, while every package gets `storage-failed`.

## Cause

`failure` (`crates/gateway/src/report.rs:147`) does not look at the leader's warnings. The comment at line 20 promises "503 if submissions cannot be acknowledged". Lines are those of 5c6418f6.
