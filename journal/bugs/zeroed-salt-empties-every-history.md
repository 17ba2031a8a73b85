# zeroed-salt-empties-every-history

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `index_with_a_zeroed_salt_gives_no_empty_history`
- **Tests:** none

## Known issue

If a disk zeroes the file `salt-1` in an Electrum index, the server leaves every earlier confirmed transaction out of its histories, with no error.

## Conditions

The promises are that a history is whole or an error, and that a damaged index is built again. Stop the server, zero the file's 32 bytes, and start it. It logs no damage, and histories are empty. A restart does not mend that. So a wallet sees neither its coins nor a cheat that was already indexed.

## Cause

`open_at` in `crates/electrum/src/index/store.rs` checks only that the file's two copies of the salt agree. They lie in one sector, and zeros agree. Nothing ties the salt to the rows that were written with it.
