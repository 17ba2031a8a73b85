# reloaded-balancer-keeps-wallets-on-a-failed-server

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of the sample with HAProxy 2.6.12
- **Cases:** `balancer_cuts_wallets_off_from_a_failed_server_after_a_reload`
- **Tests:** none

## Known issue

With `deploy/haproxy.cfg`, wallets that connected before a reload of HAProxy are no longer cut off from a server that fails. Restart HAProxy in place of a reload.

## How it showed

Four wallets followed a script through the sample, and HAProxy was reloaded with its file unchanged, as `systemctl reload haproxy` does. Server one then froze, and a cheat confirmed. 45 s later its two wallets were neither told nor cut off, while a newcomer saw the block. Without the reload they were cut off after 9 s. The sample says that a wallet must be cut off from a server that fails, since it takes silence for safety.

If only that server's node was paused, the wallets were cut off after 26 s in place of 7. If the node lost its peers, it was 33 s in place of 3.

## Cause

After a reload the old worker keeps its sessions and makes no more checks, so `on-marked-down` never acts on them. The sample has no `hard-stop-after`, and its timeouts are 15 minutes. That setting was not tried.
