# members-status-is-ok-while-another-is-down

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of storage and monitors
- **Cases:** `members_status_fails_while_another_is_down`
- **Tests:** `members_status_fails_while_another_is_down`

## How it showed

- **Steps:** Kill one member. Run `ferro status` with another's settings.
- **Expected:** Exit 1 and "restart no other member", as at the gateway.
- **Got:** `ok`, exit 0 and no warning. One row says `down`. A script that goes by the exit code restarts this member, which stops all commits.

## Cause

`with_groups` (`crates/daemon/src/rpc/health.rs:152`) does not look at links. `crates/ferro/src/status.rs:44` looks only at `status`. Lines are those of 5c6418f6.

## Fix

`getstatus` is `degraded` while a member is down, and says to restart no other. `/health` stays 200, since wallets can rely on the member.

## Cost

A script that waits for one member while another is down now goes on waiting.
