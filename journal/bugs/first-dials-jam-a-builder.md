# first-dials-jam-a-builder

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Nothing spreads them out.
