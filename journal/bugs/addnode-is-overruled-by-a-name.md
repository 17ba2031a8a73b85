# addnode-is-overruled-by-a-name

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a tester of the operator's tools
- **Cases:** none
- **Tests:** `an_added_address_is_dialled_though_a_file_gives_its_node_a_name`

## How it showed

The network's file gave a builder a host name that led nowhere. The operator added its real address with `peers.addnode`, which was never dialled, and the node answered -28.

## Cause

Every dial of a node that had a name went to the name.

## Fix

An address that the operator gave, in a file or by `addnode`, is dialled as it is. The name still overrules an address that a peer has passed on, which may be stale or false.

## Cost

None.
