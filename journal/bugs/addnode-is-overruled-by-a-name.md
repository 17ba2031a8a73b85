# addnode-is-overruled-by-a-name

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `an_added_address_is_dialled_though_a_file_gives_its_node_a_name`, `an_added_name_leads_the_courier_to_a_builder_that_has_left_its_published_address`

## How it showed

The network's file gave a builder a host name that led nowhere. The operator added its real address with `peers.addnode`, which was never dialled, and the node answered -28.

## Cause

Every dial of a node that had a name went to the name.

## Fix

An address that the operator gave, in the node's file or by `addnode`, is dialled as it is. The name still overrules an address that a peer has passed on, which may be stale or false.

At first the network's file counted too. A black-box check of the fix found that an added name then no longer led the courier to a builder that had moved.

## Cost

None.
