# gateway-is-healthy-without-peers

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a tester of the clients and connectors
- **Cases:** none
- **Tests:** `a_gateway_warns_when_none_of_its_nodes_has_a_peer`

## Known issue

A gateway's `/health` is `ok` even if none of its nodes has a peer. It tells only whether packages have their copies. Watch each node's own `/health` too, which is `degraded` then.

## Cause

Of a node's warnings, the gateway passes on only those about saving packages.

## Left to try

Nothing was built. The gateway already knows which nodes have no peers, and could warn of them. Several tests cut nodes off and then wait for `ok`, so those would need another sign that the copies are made.
