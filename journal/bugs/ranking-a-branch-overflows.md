# ranking-a-branch-overflows

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang
- **Cases:** none
- **Tests:** none

## Known issue

It takes 210 million coins of fees.
