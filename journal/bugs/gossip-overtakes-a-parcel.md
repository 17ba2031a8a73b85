# gossip-overtakes-a-parcel

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_child_reaches_a_builder_with_the_sibling_that_pays_for_its_conflict`

## How it showed

`delivery_model.py --seeds 35009 35009 ordinary` failed in five runs of seven. A package had two children, and one outbid a pin only with the other's fee. Every builder would have taken it, and all three ended with only the paying child.

## Cause

The children are chunks of their own, so gossip sent them apart. Eager relay brought the paying one to the builders before the courier's parcel was judged. The other then had to outbid the pin alone.

## Fix

The pool remembers which transactions entered together. To a builder, the first of them to be offered takes the others along, if they come to at most 2 KiB.
Heavier ones, and relays in between, [can still be split](relays-split-a-package.md).

## Cost

A builder may get those 2 KiB twice.
