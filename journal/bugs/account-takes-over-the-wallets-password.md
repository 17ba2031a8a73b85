# account-takes-over-the-wallets-password

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `account_with_the_wallets_password_takes_nothing_from_it`
- **Tests:** `no_file_moves_a_client_away_from_its_records`, `account_with_the_wallets_password_takes_nothing_from_it`

## How it showed

An operator lists an account with the name and password of `wallet_auth`, as when he moves his one customer to an account. `--check` and `ferro status` exit 0. That client's acknowledged records are now -5. Its state 42 is acknowledged in a new, empty slot, and revoked state 41 reaches the builder. Two roles with one password are refused, but this is taken in silence. It breaks the promises on accounts and the accounts' file and, for that wallet, the promise on slots.

## Cause

The list of accounts won over the settings' passwords, and nothing compared the two. A renewed list was not compared with the one in use either, so a changed `id` stranded a customer's slots in the same way.

## Fix

A file is faulty if an account has the name and password of another role, or if a name in use gets another `id`.

## Cost

An `id` that is changed while the server is down goes unnoticed, since the server stores no list.
