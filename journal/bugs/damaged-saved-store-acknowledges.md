# damaged-saved-store-acknowledges

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `store_that_is_known_to_be_damaged_acknowledges_nothing_in_vain`
- **Tests:** `nothing_is_acknowledged_in_vain_once_cleaning_has_met_damage`, `nothing_is_given_up_or_acknowledged_in_vain_while_no_record_can_be_read`, `damage_while_the_store_is_open_is_neither_read_nor_copied`, `a_running_node_that_meets_damage_goes_on_saving_and_writes_again_what_it_can`

## How it showed

One bit flipped in a record that had ended. Cleaning met it and logged a warning. The node went on acknowledging packages, and then refused to start.

## Cause

The writer treated damage like a full disk, and a read that met damage told only its caller.

## Fix

When cleaning cannot read an entry, it copies that file's live records by the index, each under its own checksum, and removes the file. Nothing is committed until that is done. If a live record is damaged, whoever finds it marks the store: every write then fails, `/health` says why, and the other records are still offered until the operator [salvages](one-damaged-record-costs-all.md) them.

At first that held only for a bad checksum. After a bad sector the node stayed healthy, and saved into a store that its next start could not read. Now each commit first reads that record again, and fails while it cannot. The error names `--salvage`.

## Cost

Writes wait while one file of at most 64 MiB is copied. One damaged live record stops all saving on that node until it is salvaged.

A start now salvages by itself, so nothing that is written after damage is in vain, and the node [goes on saving](../salvage-without-an-operator.md).
