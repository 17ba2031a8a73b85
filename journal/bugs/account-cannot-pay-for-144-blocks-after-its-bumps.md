# account-cannot-pay-for-144-blocks-after-its-bumps

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_can_pay_again_a_minute_after_its_bumps`
- **Tests:** none

## Known issue

An account that has bumped thousands of closes can be refused payments for 144 blocks. Use `submitpackage`.

## How it showed

An account with the default quota sends a herd of 15,000 closes, and bumps each four times. From then on each of its `sendrawtransaction` calls is `storage-failed`: "this account's ended records fill the 25165824 bytes". That lasts after all have confirmed: it was refused 155 s and 130 blocks later, and accepted after 150 blocks, which is about 2.4 hours. Meanwhile `listaccounts` shows 0 of 16,777,216 bytes in use, `/health` is 200, and the account has no call that frees anything. Spec 4 says that beyond the quota of ended records the node forgets those over a minute old.

## Cause

By reading: saved/src/calls/quota.rs counts an account's ended records against its own quota, but saved/src/trimmer.rs looks only at the node's total, 16 GiB by default. Trim for each account, from the three quarters at which payments are refused, and show `ended_bytes` in `listaccounts`. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
