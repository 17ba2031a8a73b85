# emptied-index-file-stops-the-server

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of the interfaces
- **Cases:** `index_with_an_emptied_table_is_built_again`
- **Tests:** `index_with_an_emptied_table_is_built_again`

## Conditions

The promise is that a damaged index is built again. It fails if any table, or a keyspace's current version file, is empty. Of 419 flipped bits in a version file, two had the same effect, and two made every start abort.

## Cause

Opening such a file gives `Invalid argument`. `From<fjall::Error>` in `crates/electrum/src/index/store.rs` takes that for a failing disk and not for damage. A panic while the index opens leaves no mark for the next start either.

## Fix

That error now counts as damage. The panic after two of the flipped bits is in the library, and is not cured: such an index must still be deleted.

## Cost

None.
