# accounts-bid-for-one-commitment

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `two_accounts_do_not_bid_against_each_other_for_one_commitment`, `two_accounts_ladders_for_one_commitment_do_not_fight`
- **Tests:** none

## Known issue

Two accounts' ladders for one commitment outbid each other if their lists of parents differ.

## How it showed

Both partners of a channel are accounts of one node, and each leaves a ladder on the same commitment's anchor. One also lists the confirmed funding transaction in `parents`, which the manual allows. Both goals are that commitment. With no rival and no block, both climb to their top rungs within 4 s: 665,600 sat where 1,300 would do. It breaks spec 5: two accounts' ladders are no rivals if "the goal of both is the same parents".

## Cause

`has_same_goal` compares all members, and not the anchored parents that are the goal (saved/src/ladder/fellows.rs). Proven by the control, which differs only in that list. A side member or a grandparent in one list would do the same. One cure: compare the sets that `Awaited::of` gives. Accounts are new since f7429a71.

## Left to try

No cure has been built. The idea under Cause is untried.
