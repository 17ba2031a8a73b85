# strangers-fill-a-gateways-lane-for-reads

- **State:** open
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** the independent test of the fixes for crowds
- **Cases:** `strangers_listings_do_not_hold_up_a_wallets_read_at_a_gateway`
- **Tests:** none

## Known issue

Beside 1,000 strangers' listings at a gateway, a wallet's read can now and then still take two seconds.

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

## Left to try

With that fix its case failed once, at 7d40da60, beside 15 other cases: the read took 2.1 s. It then passed alone, and eight times side by side at a load of 119, so a busy machine does not explain it. That is not traced. Time the read's stages at the gateway and at the leader, and close this page again once the cause is known.
