# waiting-broadcast-stops-its-connection

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a black-box check of the Electrum server
- **Cases:** `broadcast_that_waits_for_a_paused_node_stops_no_other_call`, `read_behind_a_waiting_broadcast_shows_it`
- **Tests:** `read_behind_a_waiting_broadcast_shows_it`

## How it showed

The node was paused. A client sent a broadcast and then a ping, which had no answer for 30 s. Clients drop such a server.

## Cause

The loop that read lines awaited each broadcast.

## Fix

Broadcasts have [a loop of their own](../../crates/electrum/src/connection/broadcasts.rs), behind a queue that is bounded in bytes. A read of scripts, transactions or the histogram waits for the broadcasts before it. Any other call waits for one second at most, so that a sound node's replies keep their order.

## Cost

Other calls are still answered in order, so a ping waits behind a read that waits for a broadcast.
