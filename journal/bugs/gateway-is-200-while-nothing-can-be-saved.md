# gateway-is-200-while-nothing-can-be-saved

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `gateway_is_not_healthy_while_its_lone_node_cannot_save`, `gateway_is_not_healthy_while_its_group_refuses_every_package`
- **Tests:** `gateway_is_not_healthy_while_its_lone_node_cannot_save`, `gateway_is_not_healthy_while_its_group_refuses_every_package`

## How it showed

- **Steps:** Put a gateway before a node, and fill the node's disk. Or fill a group's `saved.quota_bytes`.
- **Expected:** 503, as at each node. **Got:** 200 with `degraded`, while every package gets `storage-failed`.

## Cause

`failure` (`crates/gateway/src/report.rs:147`) does not look at the leader's warnings. The comment at line 20 promises "503 if submissions cannot be acknowledged". Lines are those of 5c6418f6.

## Fix

`getgroupinfo` has `unreliable`, which is the node's own reason why it cannot save or may have lost records. A gateway is 503 while its leader gives one. The new `ferro_gateway_failing` and its alert go by the same function. That function had also returned early for a lone node, and so never saw that one was stale.

## Cost

One more field. A member of 5c6418f6 does not send it, so its gateway behaves as before.
