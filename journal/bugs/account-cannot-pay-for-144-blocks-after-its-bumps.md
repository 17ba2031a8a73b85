# account-cannot-pay-for-144-blocks-after-its-bumps

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_can_pay_again_a_minute_after_its_bumps`
- **Tests:** `an_accounts_ended_records_stop_no_others_payment_and_its_own_for_a_minute`

## How it showed

An account with the default quota sends a herd of 15,000 closes, and bumps each four times. From then on each of its `sendrawtransaction` calls is `storage-failed`: "this account's ended records fill the 25165824 bytes". That lasts after all have confirmed: it was refused 155 s and 130 blocks later, and accepted after 150 blocks, which is about 2.4 hours. Meanwhile `listaccounts` shows 0 of 16,777,216 bytes in use, `/health` is 200, and the account has no call that frees anything. Spec 4 says that beyond the quota of ended records the node forgets those over a minute old.

## Cause

An account's ended records counted against its own quota, but the trimmer looked only at the node's total.

## Fix

By [the rule for charges](../charges.md), each account is trimmed to below the share at which its payments are refused. `listaccounts` shows `ended_bytes`.

## Cost

As for [its sibling](accounts-ended-records-stop-all-payments.md).
