# unwritten-block-is-acknowledged

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `block_acknowledged_on_a_full_disk_is_lost`, `a_builder_that_cannot_write_loses_no_block`
- **Tests:** none

## Known issue

On a full disk a builder makes, announces and then loses blocks.
