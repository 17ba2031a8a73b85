# starved-relay-makes-payments-late

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

It never catches up. 192 packages were late at 12,000 nodes. With 16 nodes on 8 cores in a mass exit, payments took up to 21 s.
