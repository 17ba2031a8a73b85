# checksums-accept-foreign-pages

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `ledger_from_another_copy_of_the_chain_is_noticed`, `block_file_from_another_copy_of_the_chain_is_noticed`
- **Tests:** none

## Known issue

A dropped commit's page, or another store's file, gives wrong coins.
