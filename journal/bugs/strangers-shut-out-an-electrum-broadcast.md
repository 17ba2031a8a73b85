# strangers-shut-out-an-electrum-broadcast

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the independent review of what the documents admit
- **Cases:** `strangers_shut_out_an_electrum_broadcast`
- **Tests:** `strangers_settled_records_shut_out_no_broadcast_and_take_bounded_room`, `strangers_fill_only_their_own_quota`

## How it showed

All clients of an Electrum server share a quota of 1 GiB. One of them filled it with transactions that paid 2.69 coins in fees. Thirty blocks later, with an empty pool, a broadcast at 450 sat/vB still got `storage-failed`.

## Cause

The strangers' quota counted their records in every state, and a settled record is kept for 144 blocks.

## Fix

The quota counts only open records, as the wallets' does. Settled and ended ones have twice as much room beside it. Beyond that, those end early whose size times their depth is greatest. In a group the leader picks them, and the log ends them.

Two other ways were considered and not built. Leaving settled records without a bound lets a stranger fill the wallets' disk, since one small transaction conflicts many large ones. Ending the oldest first lets a few blocks of large junk push out a justice that has just confirmed.

## Cost

Strangers' records may take about three times `saved.stranger_quota_bytes`, where they took a quarter more than it. A record that has made way is not reopened by a reorganization, although the pools still take its confirmed transactions back.
