# ladder-shows-no-rung

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Its alarm ignores the price that is held after a reorganization.
