# gateway-is-healthy-while-its-leader-is-behind

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, in `full-disks+group` with seed 41083
- **Cases:** `gateway_is_not_healthy_while_its_leader_can_take_no_ladder`
- **Tests:** none

## Known issue

While a group's leader lacks a block that its gateway has shown, every `submitladder` gets -20, but the gateway's `/health` is 200. The members still send the ladder to the builders, so repeat the call.

## How it showed

A split left one member with the builder whose chain had more work, and for a second there was no leader. The other two then elected one. For the 3 s until the next fault, `/health` was 200 and `degraded`, and every ladder got -20. Packages that the leader accepted were acknowledged. e2247589 fails the case too.

## Cause

The gateway asks no leader about a ladder while it `may_lack_shown_block`, and takes no refusal from it. That is meant. But `failure` in `report.rs` does not look at that condition.
