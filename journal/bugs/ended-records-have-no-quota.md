# ended-records-have-no-quota

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang, security
- **Cases:** none
- **Tests:** none

## Known issue

A wallet can fill the disk with abandonments.
