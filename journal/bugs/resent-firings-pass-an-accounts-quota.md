# resent-firings-pass-an-accounts-quota

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_resent_firings_leave_room_for_anothers_rescue`
- **Tests:** none

## Known issue

An account can fill the node's quota for open records, by submitting its fired ladders again.

## How it showed

An account arms a ladder, lets it fire and submits it again. With quotas of 1 MB it gets 23 MB of open records, and another account's first rescue is `storage-failed`.

## Cause

Armed bytes turn into open ones unchecked (saved/src/calls/quota.rs). That is by reading.

## Left to try

No cure has been built. The idea under Cause is untried.
