# no-route-passes-for-a-stopped-group

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of the fixes for groups
- **Cases:** `a_member_outbids_no_bump_when_its_gateway_has_no_route_to_the_others`
- **Tests:** `a_member_outbids_no_bump_when_its_gateway_has_no_route_to_the_others`

## How it showed

A member and a gateway are cut off from the two others, and all members hear the builder. After 11 s the wallet's bump of 2,500 sat is committed at the leader, and ends its ladder. The builder then holds that ladder's rung of 4,000 sat in place of the bump, which has other outputs.
With packets dropped in silence the bump stays, and with d8508d99 it stays in both. The specification says that such a member "yields to a rival signed with a rung's key, unless a gateway knows that it has missed no call".

## Cause

`has_stalled` in `gateway/src/forwarding.rs` takes `node_is_down` for a closed port. That is true of every failure to connect, and of a connection that breaks. [The design](../without-a-leader.md) admits only a cut that answers with resets, but a host on the same network that is cut off usually gives "No route to host". To count only a refused connection was not tried.

## Fix

A member counts as stopped only if something has refused or closed the connection. A first cure counted only refusals, and then no ladder climbed behind a proxy whose members were dead.

## Cost

A cut that answers with resets, or a proxy that closes its connections in a cut, still passes for a stop.
