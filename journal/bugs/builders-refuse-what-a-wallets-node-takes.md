# builders-refuse-what-a-wallets-node-takes

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Two limits hold only for peers.
