# gateway-that-loses-only-the-leader-stops

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of groups
- **Cases:** `gateway_that_reaches_a_majority_goes_on`
- **Tests:** `a_gateway_that_reaches_only_followers_has_one_of_them_lead`, `a_leader_hands_over_to_a_claimant_that_is_as_fit_and_not_again_at_once`

## How it showed

- **Steps:** Cut that link. The members still reach each other, and the gateway reaches both followers.
- **Expected:** The gateway's wallets go on, as they do if the leader dies.
- **Got:** For as long as it was watched, `watchoutpoints`, `listspends` and reads of the pool were -28, and submissions -20. Packages did reach the builder. The errors say that the group has no leader, which is untrue.

## Cause

A gateway can use only a leader that answers it (`crates/gateway/src/view.rs:277`). No follower passes a call on, and nothing moves the leadership. Lines are those of 5c6418f6.

## Fix

A gateway that reaches a majority, and not the leader whom those name, calls `claimlead` on one of them. The leader hands over if that member is as fit as itself. It heeds no claim in its first 5 s, and a gateway asks its members in turn. Any two majorities share a member, so two such gateways come to rest. Errors name the leader that cannot be reached.

Passing calls on through a follower would need no election, but would be a second way for every method, with its own roles, order and doubts.

## Cost

One new method, and one new message between members. A member of 5c6418f6 closes the link on it. The gateway's wallets wait for two to three times its allowed silence, 2 to 3 s by default, and their rescues are parked meanwhile. Three gateways that each lack another member cause a handover every 5 s. These are by reasoning.
