# open-record-waits-after-a-start

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

4.3 s behind 600,000 settled ones.
