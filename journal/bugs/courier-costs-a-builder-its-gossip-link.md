# courier-costs-a-builder-its-gossip-link

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_builders_gossip_link_stays_preferred_however_often_its_courier_dials`

## How it showed

It was found by reading. If one builder's courier dialled another four times, and the old links had not been seen to end, its gossip link was read as a stranger's for good. Under a flood, blocks and payments between the two would then be late.

## Cause

Four links under a builder's key are preferred, and the oldest made room. That is the gossip link.

## Fix

The oldest of the commoner kind makes room.

## Cost

None.
