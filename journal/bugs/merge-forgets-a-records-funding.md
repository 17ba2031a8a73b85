# merge-forgets-a-records-funding

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's random histories of two stores
- **Cases:** `merged_record_keeps_the_channel_that_only_the_backup_names`
- **Tests:** `a_record_keeps_the_funding_that_either_store_has_named`, `a_record_that_is_armed_again_after_a_loss_gets_its_funding_from_the_restore`

## How it showed

A repeat keeps what it does not say anew, and no clock decides a merge. A timed close was armed with its `funding` at one store, and then without at the node. After the merge `abandonarmed` succeeded, and the builder got the close. In the other order it ended. d8508d99 does the same.

## Cause

`put` in `watch/draft.rs` takes nothing from a copy whose stamp is below the held row's.

## Fix

Of two armings of the same transactions that neither store had both seen, the backup's counts as the later. It is then a repeat, and keeps what it does not say anew. A store that gets its own backup after a loss also gives a row the `funding` of an earlier copy.

## Cost

A close that gets its `funding` or slot in that way is held, as it was under one order of the clocks.
