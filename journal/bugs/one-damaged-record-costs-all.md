# one-damaged-record-costs-all

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `copy_of_saved_taken_under_load_can_be_restored`
- **Tests:** `a_flipped_bit_or_a_blank_sector_costs_only_the_records_that_it_is_in`, `a_salvage_names_what_is_lost_and_leaves_a_sound_store_alone`, `a_copy_that_was_taken_while_the_store_was_written_is_salvaged`, `a_salvage_looks_for_no_record_inside_one_whose_length_is_right`, `a_note_that_a_salvage_brings_back_does_not_end_a_later_package`, `a_missing_file_costs_only_its_own_records`, `a_salvage_that_is_cut_short_can_be_done_again`, `a_salvage_by_hand_says_what_it_has_kept`

## How it showed

After one flipped bit the node refused to start, and advised moving all its saved packages away. So it did with a copy of `saved` that was taken under load, although every earlier record was in it.

## Cause

A start could only accept all of the log or none of it, and there was no other way to read it.

## Fix

`ferro node --salvage`, which the refusal now names, goes through every file, past bad sectors, headers and gaps. It takes each whole entry, and from a damaged one each record that passes its own checksum. It writes them to a new log, sets the old files aside, and lists what was wrong. It can be cut short and run again. It searches inside a record only if a length is damaged, since [a stranger can forge one there](salvage-believes-a-forged-record.md).

At first a salvage could end an intact package, or leave a store that no start accepted. A start gave out the keys of deleted records again, so where a deletion was lost, an old note applied to a new record. Keys now go on from the log's position, which never falls.

A start does not do this by itself, since the node would then deny packages that it had acknowledged, and nobody would know to restore them. A copy taken under load is byte for byte a store that has lost its last writes, so it needs the command too.

## Cost

The node stays down until the operator runs the command, which needs room for a second copy. Deletions in a damaged entry are not believed, so a package that had ended can come back. A lost record is named by its key and place, since its txid is a hash of the damaged bytes.
