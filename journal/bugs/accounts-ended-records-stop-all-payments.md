# accounts-ended-records-stop-all-payments

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_ended_records_leave_room_for_anothers_payment`
- **Tests:** `an_accounts_ended_records_stop_no_others_payment_and_its_own_for_a_minute`, `the_nodes_own_ended_records_are_trimmed_to_where_payments_fit`

## How it showed

An account that keeps within its quota can stop everybody's `sendrawtransaction`. Mallory, with a quota of 1 MB, submits and abandons 70 ladders whose unshown rungs are large, for 1,000 sat each. 70 s and three blocks later she has 0 open bytes, Alice's first payment gets `storage-failed` ("ended records fill the 50331648 bytes that payments may use"), and `/health` is 503. By reading that lasts 144 blocks. With the defaults it takes about 1,700 ladders. It breaks the accounts' quotas.

## Cause

Nothing held an account's ended bytes against its packages and ladders. Payments were refused from three quarters of the node's ended quota, but the trimmer began only above the whole of it.

## Fix

By [the rule for charges](../charges.md), each account is trimmed to its own ended quota, and the node from five eighths of its own, at the cost of the owners above an equal share. Beyond four quotas an account loses even what it has just ended.

## Cost

An account's ended records keep old backups out only as far as 20 MiB of them reach, by default. The catalog takes about 25 bytes more for each ended record.
