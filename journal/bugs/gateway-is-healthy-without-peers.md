# gateway-is-healthy-without-peers

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_gateway_is_not_healthy_while_its_nodes_cannot_save`

## How it showed

With all three of its nodes cut off and `degraded`, a gateway's `/health` was `ok`, although a gateway is the advice for a node that may be cut off.

## Cause

Of a node's warnings, the gateway passed on only those about saving packages.

## Fix

It is `degraded`, with a warning, while no node that is up has a peer. The status stays 200, since packages are still saved.

## Cost

The tests' wait for a healthy gateway now allows that one warning.
