# zeroed-salt-empties-every-history

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `index_with_a_zeroed_salt_gives_no_empty_history`
- **Tests:** `index_with_a_zeroed_salt_gives_no_empty_history`

## Conditions

The promises are that a history is whole or an error, and that a damaged index is built again. Stop the server, zero the file's 32 bytes, and start it. It logs no damage, and histories are empty. A restart does not mend that. So a wallet sees neither its coins nor a cheat that was already indexed.

## Cause

`open_at` in `crates/electrum/src/index/store.rs` checks only that the file's two copies of the salt agree. They lie in one sector, and zeros agree. Nothing ties the salt to the rows that were written with it.

## Fix

A start looks up the first transaction of the first and last blocks by their salted tags. Any salt but the one that wrote them fails that, and the index is built again.

## Cost

A start reads the tags of two blocks. The format is the same.
