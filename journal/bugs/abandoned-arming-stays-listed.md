# abandoned-arming-stays-listed

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's random histories of a group under power cuts and partitions
- **Cases:** `abandoned_arming_is_not_listed_while_its_row_stays`
- **Tests:** none

## Known issue

If a leader changes or a write fails during `abandonpackage`, `listarmed` can go on listing that record for a while. Go by its status.

## How it showed

A leader was cut off during the abandonment of an armed ladder, which succeeded. Its status was then -5, but `listarmed` at the gateway still had it half a second later. At a lone node whose second write fails, that lasts as long as the fault.

Reads are to show every acknowledged change.

## Cause

The abandonment's reply stands whatever becomes of the change that clears its rows away (`clear_away` in `crates/saved/src/watch/changes.rs`). A status asks whether a later call has ended the row, and `armed_page.rs` does not. By reading, a row that is cleared later gets no tombstone.
