# carrier-drops-children-of-a-confirmed-member

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** `carrier_takes_two_children_of_a_confirmed_member`
- **Tests:** none

## Known issue

Without a courier, a full relay drops a package whose children are joined only by a parent that has confirmed. Submit each child apart.

## How it showed

It was acknowledged, and at no builder after 20 s, in 8 runs of 8. 5c6418f6 has that too.

## Cause

By reading, the parcel is sent without its confirmed members. A builder splits it into connected parts, but `Carrier::admit` submits it whole. No cure has been tried.
