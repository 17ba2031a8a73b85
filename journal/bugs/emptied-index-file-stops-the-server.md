# emptied-index-file-stops-the-server

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the independent test of the interfaces
- **Cases:** `index_with_an_emptied_table_is_built_again`
- **Tests:** none

## Known issue

If a file of an Electrum index is cut to nothing, the server exits at every start with `the index's disk failed` until you delete the index.

## Conditions

The promise is that a damaged index is built again. It fails if any table, or a keyspace's current version file, is empty. Of 419 flipped bits in a version file, two had the same effect, and two made every start abort.

## Cause

Opening such a file gives `Invalid argument`. `From<fjall::Error>` in `crates/electrum/src/index/store.rs` takes that for a failing disk and not for damage. A panic while the index opens leaves no mark for the next start either.
