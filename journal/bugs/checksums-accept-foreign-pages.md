# checksums-accept-foreign-pages

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `ledger_from_another_copy_of_the_chain_is_noticed`, `block_file_from_another_copy_of_the_chain_is_noticed`
- **Tests:** `the_ledger_pages_of_a_dropped_commit_do_not_pass_for_its_rivals`, `the_ledger_of_another_store_does_not_pass`, `a_block_that_points_into_another_stores_ledger_does_not_pass`

## How it showed

With another node's `ledger`, `gettxout` denied an unspent coin, and a valid block was marked invalid. With another node's file for one block, a transaction came back with its neighbour's outputs. A disk that gave back a dropped commit's page did the same as the first.

## Cause

A page's checksum named only its offset, and a block's only its hash. Other stores, and dropped commits, use the same offsets.

## Fix

The writer draws a random salt when it opens the store and after each failed commit, which is whenever an offset can be used again (`chain/salt.rs`). The log names it, and it is part of each page's checksum. A block's file names the salt of the pages that it points to. Each record of the log is checksummed together with the checksum before it.

## Cost

A new format, of eight more bytes for each commit and each block. Nothing is converted: new records follow the old ones, so there is no upgrade to cut short. What an older program wrote keeps its weaker checksums, so two old stores' files can still be mixed up. An older program cannot read the new records.
