# lost-bump-leaves-nothing-offered

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `lost_bump_leaves_nothing_offered`
- **Tests:** none

## Known issue

If the record of a fee bump is damaged, the package that it replaced stays ended, so neither is offered.
