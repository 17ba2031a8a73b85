# rival-of-a-side-member-stops-a-ladder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery, and seed 7313 of `delivery_model.py`
- **Cases:** `ladder_climbs_when_every_builder_refuses_its_side_member_for_fee`
- **Tests:** `a_rival_of_a_side_member_is_outbid_by_the_cheapest_rung_that_can_or_not_at_all`

## How it showed

A ladder's parents include a transaction that its rungs do not descend from, and only the builders have a rival of that one. They refuse the first rung and would take the second, yet the ladder does not climb. 5c6418f6 did.

## Cause

A package with several childless members got no quote. Since the fix of [wide pins](wide-pin-takes-a-ladder-to-the-top.md), a refusal with no quote raises nothing.

## Fix

A builder now [advises](../advice.md) what the last childless transaction must add, and in a ladder that is the rung. If it has pooled that rung by itself, the price includes replacing it. If the package falls into parts, another part's price no longer passes for the rung's.

Climbing one rung at each such refusal was rejected. A rival beyond every rung would take the ladder to its top, and the builders would pool that rung alone.

## Cost

By reasoning, such a refusal takes a builder about twice the work, which is charged to the sender. A builder of 5c6418f6 gives no advice, so there this ladder still climbs only for blocks and its deadline.
