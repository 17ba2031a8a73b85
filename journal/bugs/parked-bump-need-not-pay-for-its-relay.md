# parked-bump-need-not-pay-for-its-relay

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** `a_short_bump_is_refused_by_a_new_leader_and_through_a_new_gateway`, which failed once in CI
- **Cases:** none
- **Tests:** `a_parked_bump_is_not_adopted_unless_it_pays_for_its_relay`

## How it showed

A group had a payment of 2,000 sat, and no leader. A bump of 2,010 sat was in doubt, and its retry was refused for its fee. Yet the payment had been superseded, so the group kept a bump that no pool would take. On three busy cores that test then failed 2 runs of 141, and none of 115 at f7429a71, which by reading has the same gap.

## Cause

A member that lacked the payment parked the bump. If the gateway had by then learnt the payment's index, the bump was not late, and the leader adopted any bump that paid one sat more.

## Fix

A parked call must also pay for the relay of its new transactions, as a pool asks.

## Cost

By reasoning, one more comparison of fees for each open rival of a call.
