# only-the-best-records-are-repeated

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `every_pooled_record_that_blocks_leave_out_is_announced_again_in_turn`

## How it showed

By reading. After a block, a node announced only its best 64 pooled records again, and without a courier sent only those along the route. While 64 were pinned at the builders, no other had that second chance.

## Cause

The bound chose who was served, and not only how fast.

## Fix

Another 64 that beat the going price are taken in turn after each block.

## Cost

Up to 64 more packages are offered after each block.
