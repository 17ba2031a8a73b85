# accounts-bid-for-one-commitment

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `two_accounts_do_not_bid_against_each_other_for_one_commitment`, `two_accounts_ladders_for_one_commitment_do_not_fight`
- **Tests:** `two_accounts_ladders_with_one_goal_are_no_rivals_whatever_else_they_list`

## How it showed

Both partners of a channel are accounts of one node, and each leaves a ladder on the same commitment's anchor. One also lists the confirmed funding transaction in `parents`, which the manual allows. Both goals are that commitment. With no rival and no block, both climb to their top rungs within 4 s: 665,600 sat where 1,300 would do. It breaks spec 5: two accounts' ladders are no rivals if "the goal of both is the same parents".

## Cause

Two ladders had the same goal only if all their members were the same. Accounts are new since f7429a71.

## Fix

They have the same goal if they await the same anchored parents, which is what the ladder's own rule goes by.

## Cost

That set is worked out for both ladders whenever two accounts' rungs meet.
