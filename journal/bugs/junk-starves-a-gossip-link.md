# junk-starves-a-gossip-link

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

For over 30 s, in two ways.
