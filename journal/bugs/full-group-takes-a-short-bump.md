# full-group-takes-a-short-bump

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** an independent reading of the line of calls
- **Cases:** `full_group_refuses_a_bump_that_does_not_pay_for_a_child`
- **Tests:** `full_group_refuses_a_bump_that_does_not_pay_for_a_child`, `calls_around_a_kept_out_payment_are_judged_as_if_each_were_answered_first`

## How it showed

A full group acknowledged a child of a waiting payment, and then a bump of 2,000 sat where 5,000 had to be replaced. It ended the payment, which the builders kept.

## Cause

A leader judges each call against its pool and its catalog. A proposal that the pool has no room for is in neither until it is applied, and what it ends is still in the catalog.

## Fix

The leader indexes the coins and txids of each proposal, of its ancestors and of the records that it ends (`crates/saved/src/calls/member/proposed.rs`). A call that meets one waits for it, unless the pool has all of that proposal and all of the call's own ancestors.

## Cost

At a full group, calls within one family take a commit each. Unrelated calls, and families that are pooled, share commits as before.
