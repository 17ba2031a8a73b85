# old-transactions-fill-the-strangers-quota

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent test of connectors
- **Cases:** `confirmed_transactions_sent_again_do_not_shut_out_a_justice`
- **Tests:** none

## Known issue

With no coins, in 50 s. Every justice then gets `storage-failed`.

## How it showed

- **Steps:** The chain has somebody's large payout, and some spends of it. Call `broadcast_package` with the payout and a different two of the spends each time. Then broadcast a justice at 350 sat/vB.
- **Expected:** The justice is saved.
- **Got:** `storage-failed`. The default 1 GiB was full in under 50 s.

## Cause

A package with nothing new is accepted, and saved as a whole new record if its list of members is new (`crates/saved/src/calls/draft.rs:144`). Confirmed records count against the quota for 144 blocks (`calls/quota.rs:65`). Nothing ties a stranger's bytes on disk to a fee. Lines are those of 5c6418f6.
