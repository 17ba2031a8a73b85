# account-hides-a-rival-from-another

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_hide_a_rival_from_another`
- **Tests:** `anothers_bumps_hide_no_rival`

## How it showed

Alice has one claim, which waits. Mallory bumps her own spend of that coin 70 times with fresh coins, at the same provider. Alice is told of 64 rivals, and then of none, so she misses the one whose witness would have the preimage. The same bumps sent to the builder hide nothing. The manual's "latest 64" does not say that another account's records count. It breaks the separation of accounts' events.

## Cause

`saved/src/wakeups.rs` told a rival to the latest 64 waiting records of all accounts.

## Fix

It is told to the latest 64 of each owner.

## Cost

A rival may cost 64 reads for each account that waits for its coin.
