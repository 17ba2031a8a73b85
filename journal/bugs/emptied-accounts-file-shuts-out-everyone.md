# emptied-accounts-file-shuts-out-everyone

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the operator's tools
- **Cases:** `emptied_accounts_file_is_not_taken_in_silence`
- **Tests:** none

## Known issue

An accounts' file that becomes empty shuts every account out, with no warning.

## How it showed

The accounts' file becomes empty, as after a failed export or a save on a full disk. Every customer gets 401 within a second. `ferro status` exits 0, and the log has no warning. It breaks the promise on the accounts' file.

## Cause

rpc/src/accounts.rs takes no sections for a good list. Refuse a file of no bytes, or warn when accounts that have records vanish. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
