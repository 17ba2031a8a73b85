# unreadable-coins-put-an-arming-to-sleep

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, broken promise
- **Found by:** a model's test of failing disks, after reading what an arming asks of the chain
- **Cases:** `close_that_was_armed_while_the_coins_were_unreadable_fires`
- **Tests:** `close_that_was_armed_while_the_coins_were_unreadable_fires`

## How it showed

Reads of a lone node's `chain/` failed with EIO for 0.3 s. A timed close of a confirmed funding was armed meanwhile, which succeeded. The node restarted itself, and was healthy. When the lock had ended the close was still `armed`, also after another restart. `/health` was 200, `listatrisk` was empty, and `listarmed` named the funding as `missing`. A ladder fared the same. With bytes changed in `chain/ledger` the close fired, but its `missing` was as wrong.

An armed record is to fire once its parents are confirmed and its locks have ended.

## Cause

`is_missing` in `crates/saved/src/watch/armed.rs` takes a failed read for an absent transaction, so the row awaits a parent that has long confirmed. `Waking::check` in `waking.rs` meets the same failure, and leaves by its first exit, with no alarm and no note. The scan's mark then covers the row, so no start checks it again. The check of a watch in `scan.rs` asks `has_damaged_coins`, and this one does not. By reading, the false `awaited` also moves a ladder's deadline, and lets a second timed spend of the coin pass.

## Fix

While the coins are damaged, an arming awaits no parent, so it is checked at each block, as one is that came after its cheat. A row that seems to lack an awaited parent counts as unreadable then, and is checked again until the coins are mended. Refusing the arming would have broken the promise that such a node goes on saving.

## Cost

Such a row's `missing` is empty. While the damage lasts, sleeping rows that were checked are read again at each retry.
