# accounts-bumps-fill-the-nodes-quota

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_bumps_leave_room_for_anothers_rescue`
- **Tests:** none

## Known issue

One account's large bumps can fill the node's quota for open records.

## How it showed

Mallory, with a quota of 1 MB, bumps three payments of 110 vbytes by ladders whose unshown rungs are large, for 1,000 sat each. She then has 22,242,381 open bytes, and Alice's first rescue gets `storage-failed` at a node whose quota is five times the sum of the accounts'. It lasts until her first rungs confirm. The manual says that a bump passes a full quota, but also that keeping the node's quotas above the accounts' sum is enough.

## Cause

`saved/src/calls/quota.rs` lets a bump of any size pass. Proven by the totals. Let it exceed the account's quota only by a bounded share, as a stranger's may. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
