# dropped-junk-returns-too-cheaply

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

A spender of five pays for one, and after twelve blocks for none.
