# abandoned-arming-stays-listed

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's random histories of a group under power cuts and partitions
- **Cases:** `abandoned_arming_is_not_listed_while_its_row_stays`
- **Tests:** `an_abandoned_row_that_a_failed_write_has_left_is_not_listed_and_gets_its_tombstone`

## How it showed

A leader was cut off during the abandonment of an armed ladder, which succeeded. Its status was then -5, but `listarmed` at the gateway still had it half a second later. At a lone node whose second write fails, that lasts as long as the fault.

Reads are to show every acknowledged change.

## Cause

The abandonment's reply stands whatever becomes of the change that clears its rows away (`clear_away` in `crates/saved/src/watch/changes.rs`). A status asks whether a later call has ended the row, and `armed_page.rs` does not. By reading, a row that is cleared later gets no tombstone.

## Fix

Every listing of armed rows leaves out one that has a later abandonment. A row that the node clears away later gets [the tombstone of its copies](restore-revives-a-state-from-before-its-slot.md).

## Cost

One look at the index in memory for each listed transaction.
