# rescue-is-dropped-as-junk

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `relay_drops_a_pinned_rescue_as_junk_and_bars_its_way_back`
- **Tests:** none

## Known issue

A relay then bars its way for twelve blocks.
