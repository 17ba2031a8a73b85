# salvage-believes-a-forged-record

- **State:** open
- **Rank:** 3
- **Kind:** lost data, security
- **Cases:** none
- **Tests:** `a_salvage_takes_no_record_from_inside_one_whose_length_is_damaged`

## Known issue

After `--salvage`, an intact package can be missing or altered, or the node can still refuse to start. It takes a saved transaction that a stranger made to look like a record, and damage to the disk that hits a length or head in the same write. Restore a backup into an empty directory, or let the gateway refill it.

## Cause

Where a length is damaged, a salvage searches byte by byte for records that pass their own checksums. Those name only the record's key, so anyone can compute one.

## Tried

A write whose head and lengths are intact is no longer searched, which covers damage inside a record. A checksum under the store's secret would change the format, and a store of one file would lose every record with the sector that holds the secret. Believing only records that lead unbroken to the write's end would lose the intact ones between two bad sectors, which is likelier than a forgery.
