# damaged-index-stops-every-start

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** flipping bits in an Electrum index's files
- **Cases:** `index_with_a_damaged_list_of_tables_is_built_again`
- **Tests:** `index_with_a_damaged_list_of_tables_is_built_again`

## How it showed

After one flipped bit in the file that lists an index's tables, `ferro electrum` panicked at every start. The manual says that a damaged index is built again.

## Cause

The database writes a checksum of that file, but never checks it. It asserts on some of the fields, such as the number of levels.

## Fix

The server checks each keyspace's list against that checksum before it opens the database, and builds the index again if they differ. Catching the panic would have missed a damaged count, which can abort for lack of memory.

## Cost

The server now knows the layout of one of the database's files. The case also fails if a new version of the database makes a sound index look damaged.
