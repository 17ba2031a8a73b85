# stale-advice-runs-a-ladder-to-the-top

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes for ladders
- **Cases:** `side_members_earlier_rival_costs_only_its_price`, `side_members_earlier_rival_costs_only_its_price_beside_a_confirmed_parent`
- **Tests:** `a_rung_that_gets_in_by_itself_leaves_no_stale_price`

## How it showed

A ladder's parent has confirmed, and only the builder has a rival of its side member. The third rung would do. Within a second the ladder was on the last but one of 24, and the rival was still in. No release had this.

## Cause

It came with the fix for [rivals of side members](rival-of-a-side-member-stops-a-ladder.md). The builder priced the whole package, and then pooled the rung by itself. The next rung had to replace that one too, so it fell short, and so on.

## Fix

A builder gives no price in an answer during which it has pooled the rung. The next offer gets the true one.

## Cost

Such a ladder climbs a round later, which is about 4 s, and it must pay for its pooled rung. By reasoning, a rung that gossip brings before its parcel can still cost another climb.
