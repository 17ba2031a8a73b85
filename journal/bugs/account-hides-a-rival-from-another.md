# account-hides-a-rival-from-another

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_account_cannot_hide_a_rival_from_another`
- **Tests:** none

## Known issue

One account's many bumps can keep another from being told of a rival.

## How it showed

Alice has one claim, which waits. Mallory bumps her own spend of that coin 70 times with fresh coins, at the same provider. Alice is told of 64 rivals, and then of none, so she misses the one whose witness would have the preimage. The same bumps sent to the builder hide nothing. The manual's "latest 64" does not say that another account's records count. It breaks the separation of accounts' events.

## Cause

`saved/src/wakeups.rs` takes the latest 64 of all accounts. Proven by the count. Take them for each account. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
