# read-races-pruning

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent promise check
- **Cases:** none
- **Tests:** `a_read_that_pruning_overtakes_is_no_fault_of_the_disk`

## How it showed

In one run of the promise check's `pruned` profile, a read of a confirmed transaction got error -20, which says that the disk has failed. Its block had just been pruned, for which the error is -1.

## Cause

The main loop finds the block, and another thread opens its file. Pruning can delete the file in between, and the reader took that for a lost block.

## Fix

A reader that finds no file looks at how far the chain has been pruned by then. That serves every call that reads blocks, stale ones included.

## Cost

None.
