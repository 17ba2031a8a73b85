# members-status-is-ok-while-another-is-down

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `members_status_fails_while_another_is_down`
- **Tests:** none

## Known issue

`ferro status` at a member says `ok` while another member is down, so a rolling restart that trusts it stops the group.

## How it showed

- **Steps:** Kill one member. Run `ferro status` with another's settings.
- **Expected:** Exit 1 and "restart no other member", as at the gateway.
- **Got:** `ok`, exit 0 and no warning. One row says `down`. A script that goes by the exit code restarts this member, which stops all commits.

## Cause

`with_groups` (`crates/daemon/src/rpc/health.rs:152`) does not look at links. `crates/ferro/src/status.rs:44` looks only at `status`. Lines are those of 5c6418f6.
