# busy-accounts-file-is-never-applied

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the operator's tools
- **Cases:** `changed_password_ends_while_accounts_are_being_added`
- **Tests:** none

## Known issue

An accounts' file that changes several times a second is not applied until it rests.

## How it showed

A password is changed while a script adds a customer every 0.15 s, each time by renaming a whole file into place. The old password still works after 7.5 s, and no new customer gets in, for as long as that goes on. Nothing warns. It breaks the promise on the accounts' file, "within a second".

## Cause

rpc/src/renewal.rs waits for two equal readings, 250 ms apart. Take a version that parses once changes have gone on for a second. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
