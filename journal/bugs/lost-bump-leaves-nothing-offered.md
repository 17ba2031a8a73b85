# lost-bump-leaves-nothing-offered

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `lost_bump_leaves_nothing_offered`
- **Tests:** none

## Known issue

A bump is damaged, and its predecessor stays ended. The second decision may settle it.
