# returning-node-climbs-ended-ladders

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** none

## Known issue

It acts on its old records before it has been refilled.
