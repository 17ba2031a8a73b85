# one-damaged-record-costs-all

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** none
- **Tests:** none

## Known issue

The advice is to discard every intact record with it. A copy taken under load is refused whole.
