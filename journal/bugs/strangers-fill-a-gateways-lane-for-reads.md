# strangers-fill-a-gateways-lane-for-reads

- **State:** fixed
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** the independent test of the fixes for crowds
- **Cases:** `strangers_listings_do_not_hold_up_a_wallets_read_at_a_gateway`
- **Tests:** `strangers_listings_do_not_hold_up_a_wallets_read_at_a_gateway`

## How it showed

- **Steps:** Pool 20,000 payments. 1,000 strangers repeat `getrawmempool true` at a gateway. A wallet calls `testmempoolaccept`.
- **Expected:** It is answered within a second, as at a node. Strangers wait only for each other.
- **Got:** It took 10.1 s, and `getpackagestatus` took as long in another trial. Submissions and reads of the chain stayed quick.

## Cause

`Lane::of` (`crates/gateway/src/members.rs`) puts all reads into one lane of 512 places at each member, whatever the caller's role. Strangers' listings keep those places while they wait for their turns at the leader.

## Cure

Keep the lanes `ByRole`, as the node does its turns. Strangers share the lanes of submissions too, which was not tried.

## Fix

Strangers and readers have lanes of their own, for submissions too.

## Cost

Theirs are an eighth as wide, so that all fit in a member's connections: 128 submissions and 64 reads at once.
