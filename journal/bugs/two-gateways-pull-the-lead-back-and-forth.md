# two-gateways-pull-the-lead-back-and-forth

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `two_gateways_settle_on_the_member_that_both_reach`
- **Tests:** `a_gateway_first_asks_the_follower_that_has_led_least_lately`

## How it showed

Each of two gateways had lost another member, and both reached the third. The lead went back and forth between the first two every 5 to 6 s, so each gateway had no leader for half of the time.

## Cause

A gateway chose the follower by the count of seconds, and a leader heeds a claim only after five. An even cycle always met the same follower.

## Fix

A gateway first asks the follower that it has seen lead least lately, and the next only after eight claims.

## Cost

If that follower is a worse judge than the leader, the other is asked eight seconds later.
