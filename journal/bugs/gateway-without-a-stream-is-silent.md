# gateway-without-a-stream-is-silent

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the interfaces
- **Cases:** `gateway_notices_a_silent_event_stream`, `gateway_whose_node_has_a_path_tells_events`
- **Tests:** none

## Known issue

If a gateway's event stream from its node falls silent or cannot be opened, its clients get no events and no `missed`, while `/health` says `ok`.

## Conditions

The promise is that a gateway tells each of the members' events, or says `missed`. It was broken in two ways, at a gateway with one node:

- Something between them drops that one connection's bytes, as a firewall that has forgotten it would. Nothing was told in 50 s.
- The node's `rpc` has a path, such as `/wallet/main`. Calls work and `ferro gateway --check` says `ok`, but no event ever comes.

## Cause

`next` in `crates/rpc/src/client/events.rs` has no timeout, although a node sends a comment every 15 s. `events` in `client/mod.rs` adds `events` to the address with no slash. `follow` in `crates/gateway/src/streams.rs` drops the stream's error, and neither the log nor `/health` tells of a member that has no stream.
