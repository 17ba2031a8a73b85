# accounts-bumps-fill-the-nodes-quota

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_bumps_leave_room_for_anothers_rescue`
- **Tests:** `a_bump_may_pass_the_quota_but_not_without_end`, `an_account_with_full_quotas_still_bumps_abandons_and_is_defended`

## How it showed

Mallory, with a quota of 1 MB, bumps three payments of 110 vbytes by ladders whose unshown rungs are large, for 1,000 sat each. She then has 22,242,381 open bytes, and Alice's first rescue gets `storage-failed` at a node whose quota is five times the sum of the accounts'. It lasts until her first rungs confirm. The manual says that a bump passes a full quota, but also that keeping the node's quotas above the accounts' sum is enough.

## Cause

`saved/src/calls/quota.rs` let a bump of any size pass.

## Fix

By [the rule for charges](../charges.md), a bump may take an account to two quotas, and one that at most doubles what it ends to four. One that adds nothing always passes.

## Cost

An account that is that far over its quota is refused a larger bump. The node's quotas must be four times the accounts' sum.
