# leaders-ladder-outbids-a-followers-parked-bump

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for groups
- **Cases:** `ladder_does_not_outbid_a_bump_that_followers_park_first`, `fresh_firing_does_not_outbid_its_acknowledged_bump`
- **Tests:** none

## Known issue

In a group, a ladder can outbid the bump that ends it, if the followers have sent that bump before the leader has judged it.

## How it showed

The members are 100 ms apart, there and back, and the gateway's way to the leader is slow. In 22 bumps of 48 the builder holds the ended ladder's rung of 100,000 sat, and not the acknowledged bump of 2,500. 5c6418f6 has that too.

It also shows with no fault if the bump closely follows a firing, in 27 bumps of 113. **That form is new since 5c6418f6.**

## Cause

The followers park the bump and send it. The leader meets it as a rival, and logs a climb before the call arrives. It asks only its own records whether a bump is parked. In the second form, `log_firings` (1ad50b1c) probably holds the bump up for long enough to be parked.

No cure has been tried. The leader could log no climb of a ladder while a call that would end it is blocked, and wait a round trip before it climbs over a rival that would supersede it.
