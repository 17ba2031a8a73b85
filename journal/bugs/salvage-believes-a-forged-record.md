# salvage-believes-a-forged-record

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data, security
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_salvage_takes_no_record_from_inside_one_whose_length_is_damaged`, `an_unsealed_store_is_sealed_by_cleaning_and_loses_nothing_at_any_step`, `a_store_of_one_write_outlasts_its_first_sector`, `sealing_leaves_a_nearly_full_disk_its_room`

## How it showed

A stranger's transaction held the likeness of a record. After damage to the length of the record around it, `--salvage` put the likeness in the place of an intact package.

## Cause

Where a length is damaged, a salvage searches byte by byte for records that pass their own checksums. Those named only the record's key, so anyone could compute one.

## Fix

Each record's checksum is masked with the store's secret. A mask, unlike a seed, can be worked out from any intact record, so the sector that holds the secret is no more precious than another: a salvage takes the mask that another file or the note of the log's end confirms, or else that of the last whole write. Cleaning rewrites the files of the older format after the first start. At first it did so whatever room there was: a model review saw it take a disk's last megabyte, and then stall. It now waits until there is room for two copies of the file.

Believing only records that lead unbroken to a write's end was rejected. It would lose the intact ones between two bad sectors, which is likelier than a forgery.

## Cost

The log has a new format, of the same size, and there is no way back. The first start rewrites the log in the background, a file at a time. A log that an older program wrote, and that is damaged before then, is searched as it used to be. [The runs](../runs/disk.md) have upgrades of real directories.
