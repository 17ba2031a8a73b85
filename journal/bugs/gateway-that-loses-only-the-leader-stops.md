# gateway-that-loses-only-the-leader-stops

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of groups
- **Cases:** `gateway_that_reaches_a_majority_goes_on`
- **Tests:** none

## Known issue

It reaches a majority, and acknowledges nothing.

## How it showed

- **Steps:** Cut that link. The members still reach each other, and the gateway reaches both followers.
- **Expected:** The gateway's wallets go on, as they do if the leader dies.
- **Got:** For as long as it was watched, `watchoutpoints`, `listspends` and reads of the pool were -28, and submissions -20. Packages did reach the builder. The errors say that the group has no leader, which is untrue.

## Cause

A gateway can use only a leader that answers it (`crates/gateway/src/view.rs:277`). No follower passes a call on, and nothing moves the leadership. Lines are those of 5c6418f6.
