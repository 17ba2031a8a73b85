# gateway-without-a-stream-is-silent

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the interfaces
- **Cases:** `gateway_notices_a_silent_event_stream`, `gateway_whose_node_has_a_path_tells_events`
- **Tests:** `gateway_whose_node_has_a_path_tells_events`

## Conditions

The promise is that a gateway tells each of the members' events, or says `missed`. It was broken in two ways, at a gateway with one node:

- Something between them drops that one connection's bytes, as a firewall that has forgotten it would. Nothing was told in 50 s.
- The node's `rpc` has a path, such as `/wallet/main`. Calls work and `ferro gateway --check` says `ok`, but no event ever comes.

## Cause

`next` in `crates/rpc/src/client/events.rs` has no timeout, although a node sends a comment every 15 s. `events` in `client/mod.rs` adds `events` to the address with no slash. `follow` in `crates/gateway/src/streams.rs` drops the stream's error, and neither the log nor `/health` tells of a member that has no stream.

## Fix

A client ends a stream on which nothing has come for 30 s, which is two of the node's comments. The gateway then opens another, and says `missed` if no other member was heard. Pages and `/events` are looked for beside `/wallet/NAME`, and a path is joined with a slash. `/health` names a member in step whose events are not being read.

The case for a silent stream takes over 30 s, so CI leaves it out.

## Cost

A dead stream still goes unnoticed for up to 30 s.
