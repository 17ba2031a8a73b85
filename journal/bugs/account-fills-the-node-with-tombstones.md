# account-fills-the-node-with-tombstones

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_removals_stay_within_a_bound`, `an_account_cannot_erase_anothers_tombstones`, `an_account_cannot_make_anothers_slot_forget_its_sequence`
- **Tests:** `tombstones_push_out_only_their_owners_oldest_of_their_kind_and_no_mark`, `an_accounts_long_calls_hold_anothers_up_for_one_entry`

## How it showed

An account with the default quotas calls `unwatchoutpoints` for outputs that nobody watches, on 16 connections. The node grows by about 16 MB of memory and 20 MB of disk a second, for as long as that goes on: 8.7 million tombstones after 96 calls, and 1.55 GB and 1.8 GB after 91 s. A restart then took 19 s. `listaccounts` shows 0 watches and 0 bytes for it. In a group every member grew, and another account's `armpackage` took 12 to 14 s. With only 11 calls, the account erases all other accounts' tombstones: a merge then brought back Alice's revoked and disarmed state, and it confirmed. It breaks "a node keeps the latest 1,048,576", and that an account ends only its own, within its own quotas.

## Cause

A tombstone is written even if no row is found, and no quota counted it. Trimming took 65,536 at a time, and each round waited at the back of the callers' line. It took the oldest of any owner, slots' marks included. That line served one call to its end before the next.

## Fix

By [the rule for charges](../charges.md), each owner has a cap for the tombstones of watches and one for those of armings. The entry that adds some removes the oldest. A slot's mark is never removed, and is charged instead. Owners take turns in the line, an entry at a time.

## Cost

By default an account keeps 20,000 tombstones of watches and 262,144 of armings, where all shared 1,048,576.
