# last-resort-keeps-wallets-on-a-frozen-server

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the Electrum server
- **Cases:** `balancer_cuts_wallets_off_from_a_frozen_server`, `balancer_serves_while_one_server_is_stopped`
- **Tests:** none

## Known issue

With the sample for HAProxy and a full strangers' quota, wallets stay on a frozen or stopped server.

## How it showed

With `deploy/haproxy.cfg` as it is, strangers fill their quota, so all wallets are moved to server two. That server freezes. 45 s after a cheat confirmed, 4 of 4 wallets were neither told nor cut off, and a newcomer got no answer, although server one had the block. The file's own timeout is 15 minutes. If server two is only stopped, as for an upgrade, every wallet is turned away. The sample itself says that a wallet "must be cut off from a server that fails".

## Cause

`last-resort` is server two alone, with no check (deploy/haproxy.cfg, outside crates/). `/health` cannot tell a full quota from a stale index (electrum/src/monitor/health.rs). Add a verdict on reads alone, and list both servers as backups that are checked by it. Proven with HAProxy 2.6. f7429a71 has no sample.

## Left to try

No cure has been built. The idea under Cause is untried.
