# merge-forgets-a-records-funding

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's random histories of two stores
- **Cases:** `merged_record_keeps_the_channel_that_only_the_backup_names`
- **Tests:** none

## Known issue

If two stores have armed one record and only the backup names its `funding`, a merge can leave it without, so that `abandonarmed` misses it. Arm it again with its `funding`.

## How it showed

A repeat keeps what it does not say anew, and no clock decides a merge. A timed close was armed with its `funding` at one store, and then without at the node. After the merge `abandonarmed` succeeded, and the builder got the close. In the other order it ended. d8508d99 does the same.

## Cause

`put` in `watch/draft.rs` takes nothing from a copy whose stamp is below the held row's.
