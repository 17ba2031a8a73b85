# leaders-ladder-outbids-a-followers-parked-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for groups
- **Cases:** `ladder_does_not_outbid_a_bump_that_followers_park_first`, `fresh_firing_does_not_outbid_its_acknowledged_bump`
- **Tests:** `a_ladder_does_not_outbid_a_bump_that_a_follower_has_parked`, `a_bump_that_meets_a_climb_is_acknowledged_only_if_it_stops_that`, `a_ladder_that_has_just_fired_does_not_outbid_its_bump`

## How it showed

The members were 100 ms apart, there and back, and the gateway's way to the leader was slow. In 22 bumps of 48 the builder held the ended ladder's rung of 100,000 sat, and not the acknowledged bump of 2,500. 5c6418f6 has that too.

It also showed with no fault if the bump closely followed a firing, in 27 bumps of 113. That form was new since 5c6418f6. When the climb won every race, no bump was acknowledged, and the case said "0 of 0". It now counts those bumps too.

## Cause

The followers park the bump and send it. The leader meets it as a rival, and asked only its own parked records whether it is a bump. It also logged a climb while the bump was being committed, and judged a bump against the old rung while a climb was. `log_firings` holds a bump up for one commit, which is long enough to be parked. The firing then had a later index than the bump knew of, so the bump passed for a late call. The members dropped it, and the ladder climbed before the gateway had sent it again. With the roll call alone, 47 bumps of 48 were still outbid.

## Fix

A climb waits for [a roll call](../roll-call.md), which each member answers once it has handed in its parked calls. It also waits for a wallet's call on the ladder's coins. A call that would end a ladder waits for that ladder's climb, and is then judged against the new rung. A fired record is later than a bump only if its arming is.

A member that is cut off from the leader gets 600 ms. If the call itself is slower still, the ladder climbs first, and the bump gets -20.

## Cost

By reasoning, each climb of a group takes one more round trip, or 600 ms while a member is silent or of 5c6418f6. A deadline waits for no roll call. There are two new kinds of note, which 5c6418f6 ignores.
