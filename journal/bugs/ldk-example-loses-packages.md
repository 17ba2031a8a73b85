# ldk-example-loses-packages

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Wallets are told to copy it. One -20 holds back all the rest, and its fee cap is on.
