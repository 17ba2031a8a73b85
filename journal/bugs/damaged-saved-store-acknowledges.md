# damaged-saved-store-acknowledges

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `store_that_is_known_to_be_damaged_acknowledges_nothing_in_vain`
- **Tests:** none

## Known issue

It goes on saving into a store that it will refuse at the next start.
