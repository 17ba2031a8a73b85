# accounts-ended-records-stop-all-payments

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_ended_records_leave_room_for_anothers_payment`
- **Tests:** none

## Known issue

One account's abandoned ladders can stop everybody's `sendrawtransaction`.

## How it showed

An account that keeps within its quota can stop everybody's `sendrawtransaction`. Mallory, with a quota of 1 MB, submits and abandons 70 ladders whose unshown rungs are large, for 1,000 sat each. 70 s and three blocks later she has 0 open bytes, Alice's first payment gets `storage-failed` ("ended records fill the 50331648 bytes that payments may use"), and `/health` is 503. By reading that lasts 144 blocks. With the defaults it takes about 1,700 ladders. It breaks the accounts' quotas.

## Cause

`saved/src/calls/quota.rs` never holds an account's ended bytes against its packages and ladders. Payments are refused from three quarters of the node's ended quota, but `saved/src/trimmer.rs` trims only above the whole of it. Proven by the message. Trim each account to its own ended quota, and trim the node to the payments' share. f7429a71 has no accounts, and the same gap by reading.

## Left to try

No cure has been built. The idea under Cause is untried.
