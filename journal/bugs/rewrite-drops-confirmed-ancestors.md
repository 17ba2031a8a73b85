# rewrite-drops-confirmed-ancestors

- **State:** open
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `record_that_was_mended_from_memory_keeps_its_ancestors`
- **Tests:** none

## Known issue

A damaged record that a running node writes again from memory loses its confirmed ancestors, which a reorganization would need.
