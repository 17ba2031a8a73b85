# imitation-holds-a-rescue-in-gossip

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

19 s at two relays, and its test allows 30.
