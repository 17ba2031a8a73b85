# account-fills-the-node-with-tombstones

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `an_accounts_removals_stay_within_a_bound`, `an_account_cannot_erase_anothers_tombstones`, `an_account_cannot_make_anothers_slot_forget_its_sequence`
- **Tests:** none

## Known issue

An account can fill memory and disk with tombstones, and push out those of others.

## How it showed

An account with the default quotas calls `unwatchoutpoints` for outputs that nobody watches, on 16 connections. The node grows by about 16 MB of memory and 20 MB of disk a second, for as long as that goes on: 8.7 million tombstones after 96 calls, and 1.55 GB and 1.8 GB after 91 s. A restart then took 19 s. `listaccounts` shows 0 watches and 0 bytes for it. In a group every member grew, and another account's `armpackage` took 12 to 14 s. With only 11 calls, the account erases all other accounts' tombstones: a merge then brought back Alice's revoked and disarmed state, and it confirmed. It breaks "a node keeps the latest 1,048,576", and that an account ends only its own, within its own quotas.

## Cause

A tombstone is written even if no row is found, and no quota counts it (saved/src/watch/draft.rs). Trimming takes 65,536 at a time, and each round waits at the back of the callers' line (saved/src/watch/waking.rs, saved/src/watch/mod.rs). It takes the oldest of any owner, slots' marks included. That is by reading. The control, with the same calls one at a time, stays at the cap. Give each account its own cap, trim in the entry that adds, and keep slots' marks outside the cap. f7429a71 has no accounts.

## Left to try

No cure has been built. The idea under Cause is untried.
