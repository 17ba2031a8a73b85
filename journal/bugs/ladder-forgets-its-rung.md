# ladder-forgets-its-rung

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

It climbed while the disk was failing.
