# armed-record-forgets-a-parent-that-was-pooled

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `armed_record_of_a_once_pooled_parent_fires_a_block_late`, `armed_record_of_a_once_pooled_parent_never_ends`
- **Tests:** `it_fires_as_soon_as_a_parent_returns_that_was_pooled_at_its_arming`, `it_ends_with_its_channel_although_its_parent_was_pooled_at_its_arming`

## How it showed

A record was armed while one of its parents was pooled. If that parent left the pool and came back, the record fired a block late. If it never came back, the record never ended.

## Cause

Only the parents that were missing at the arming were looked for, and only they counted as missing later.

## Fix

Each check looks at all parents. A row that lacks one listens for it in memory, and every start checks such a row again.

Putting those parents in the index was rejected. It allows 4,096 rows for one txid, and a tower may take all its fee coins from one transaction.

## Cost

One more lookup for each transaction that enters the pool, while any row listens. It was not measured.
