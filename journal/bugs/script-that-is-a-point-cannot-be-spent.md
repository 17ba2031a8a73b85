# script-that-is-a-point-cannot-be-spent

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of validity and policy
- **Cases:** `any_script_that_hashes_to_a_p2wsh_program_spends_it`
- **Tests:** none

## Known issue

A valid spend is refused. It is the way into the first row.

## How it showed

- **Steps:** Spend P2WSH of a 65-byte point, with two witness items.
- **Expected:** It is accepted, as with three items.
- **Got:** `mempool-script-verify-flag-failed`, "a witness's key must be compressed".

## Cause

`check_keys` does not look at the coin (`crates/pool/src/policy.rs:92`). Lines are those of 5c6418f6.
