# strangers-shut-out-an-electrum-broadcast

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent review of what the documents admit
- **Cases:** `strangers_shut_out_an_electrum_broadcast`
- **Tests:** `strangers_settled_records_shut_out_no_broadcast_and_all_reopen`, `blocks_do_not_multiply_the_bytes_that_no_fee_pays_for`, `cheap_bumps_do_not_multiply_a_large_parent`, `strangers_fill_only_their_own_quota`

## How it showed

All clients of an Electrum server share a quota of 1 GiB. One of them filled it with transactions that paid 2.69 coins in fees. Thirty blocks later, with an empty pool, a broadcast at 450 sat/vB still got `storage-failed`.

## Cause

The strangers' quota counted their records in every state, and a settled record is kept for 144 blocks.

## Fix

The quota counts only open records, as the wallets' does. Settled and ended ones stay for their whole term, count toward no quota, and refuse nothing.

Fees bound them instead. A sat pays for four bytes of a record, if it is beyond the fees of what that replaces. Within `saved.keep_blocks`, strangers may add one quota of bytes that are not paid for, and their bumps as much again.

A first fix ended settled records early once they took twice the quota. That bounded the disk tightly, but a reorganization did not reopen such a record, and nothing saved may be dropped to make room. It was taken out.

## Cost

Disk, by reasoning. Strangers' records took at most 1.25 times `saved.stranger_quota_bytes`. Their open ones still do, and beside those there are now:

| Bytes | Bound |
|---|---|
| That no fee pays for | Twice the quota, and what was open a term ago. The count is in memory, so a restart or a new leader begins it again. |
| Of confirmed records | Four for each sat that they have paid |
| Of conflicted records | Four for each sat that they offered |

The last two have no bound but the open quota for each block, which is 180 GiB in 144 blocks with the defaults. That takes about 480 coins in fees. A conflicted record's fee is risked and not collected, so a stranger who can reliably get a cheap conflict into a block pays only for that conflict. This was not tried.
