# large-parcel-stops-at-a-refusing-builder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model review of delivery
- **Cases:** none
- **Tests:** `a_large_parcel_that_is_pinned_at_its_only_way_in_reaches_the_other_builders`

## How it showed

A node without a courier reached five builders through one, which alone had a pin. A package of 90 kB got to none of the other four.

## Cause

A builder passed on a parcel that it had refused only if all the copies fitted its 256 KiB of unpaid relay.

## Fix

When the parcel comes again for the others, it goes to as many as that budget covers. Doing so the first time too let a flood of junk spend every builder's budget, which a test of free relay caught.

## Cost

The rate is the same, but one parcel larger than the budget can overdraw it once.
