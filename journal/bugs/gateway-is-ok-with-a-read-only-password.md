# gateway-is-ok-with-a-read-only-password

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** an independent test of monitoring
- **Cases:** `gateway_that_may_not_submit_is_not_healthy`
- **Tests:** `gateway_that_may_not_submit_is_not_healthy`

## How it showed

A gateway's file had the members' read-only password. Every submission got error -1, and `/health` was 200 with no warning.

## Cause

The gateway judges a member by `getgroupinfo`, which a reader may call, and it never learned its own role.

## Fix

`getgroupinfo` says whether its caller is `read_only`. The gateway warns of each such member, and is 503 while the leader is one.

## Cost

The reply has a new field. A member of 5c6418f6 lacks it, so there the slip still goes unseen.
