# pruned-node-says-it-is-whole

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_node_that_has_stopped_pruning_still_says_which_blocks_it_lacks`

## How it showed

A relay that had pruned was restarted without the setting. `getblockchaininfo` said `pruned: false`, and gave no `pruneheight`, though its old blocks were gone and are not fetched again.

## Cause

The reply went by the setting.

## Fix

It also goes by whether any block has been pruned. The guide says to empty `chain/` to get them all back.

## Cost

None.
