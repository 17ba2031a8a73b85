# old-tips-have-blocks-listed-again

- **State:** fixed
- **Rank:** 3
- **Kind:** security
- **Found by:** a model review of the fix for long-ruled-out-branch-hides-its-payments
- **Cases:** none
- **Tests:** `a_peer_that_shows_one_older_tip_after_another_has_no_block_listed_twice`

## How it showed

A peer that the node had dialled showed one old tip after another, each a block lower. The node read the transactions of 300 blocks for it, where 24 would have done, and could be made to do so again after each block.

## Cause

To [sync with a peer that stays apart](ruled-out-branch-hides-its-payments.md), a node lists what its own side has confirmed. Each deeper fork had the whole list made again.

## Fix

Only the deeper blocks are read, and added to the list.

## Cost

Such a peer can still have the last 24 blocks listed once for each new one, up to a million transactions, in a job. An honest peer that stays apart needs the same.
