# courier-without-credit-falls-behind

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Without limit, at a flooded builder. A restart takes all credit.
