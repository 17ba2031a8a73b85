# builder-above-its-floor-is-not-asked

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the promise check, with no courier anywhere and full pools
- **Cases:** none
- **Tests:** `a_refusal_ends_when_a_strangers_child_lifts_the_payment_over_the_floor`

## How it showed

A status listed a builder as refusing a package that it had held for 14 s, and `holding` was too low in 34 of 1,759 statuses.

## Cause

To save questions, a node did not ask through carriers those builders whose floors were above the package. But such a builder may hold it all the same.

## Fix

Every builder is asked. Only sending the package again goes by floors.
