# account-takes-over-the-wallets-password

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `account_with_the_wallets_password_takes_nothing_from_it`
- **Tests:** none

## Known issue

An account with the name and password of `wallet_auth` is taken in silence, and strands that wallet's records and slots.

## How it showed

An operator lists an account with the name and password of `wallet_auth`, as when he moves his one customer to an account. `--check` and `ferro status` exit 0. That client's acknowledged records are now -5. Its state 42 is acknowledged in a new, empty slot, and revoked state 41 reaches the builder. Two roles with one password are refused, but this is taken in silence. It breaks the promises on accounts and the accounts' file and, for that wallet, the promise on slots.

## Cause

rpc/src/auth.rs lets the list win, and nothing compares it with the other passwords. Refuse such a file. rpc/src/accounts.rs also ignores the list in use, so a changed `id` under the same name strands a customer's slots in the same way, which was seen once: refuse that too. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
