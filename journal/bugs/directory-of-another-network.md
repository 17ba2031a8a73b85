# directory-of-another-network

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `chain_of_another_network_is_not_served`, `emptied_node_catches_up_after_a_builder_was_replaced`
- **Tests:** `the_chain_of_other_builders_is_refused`, `the_packages_of_another_network_are_refused`

## How it showed

A relay was given another network's file and kept its directory. It answered from the old chain, and called a rescue confirmed that it never sent. With one builder's key replaced, the old nodes ran on, and no emptied node could follow them.

## Cause

Stored headers were taken unchecked, and all networks share one genesis.

## Fix

The file `network` in the data directory has the network's id, and a start with another is refused unless the directory holds no header and no record. Each start also checks one stored header of each builder. That covers an older program's directory, and a `chain` that was copied in.

## Cost

One signature for each builder at each start. A network whose builders change needs new directories.
