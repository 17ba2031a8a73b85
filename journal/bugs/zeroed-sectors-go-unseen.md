# zeroed-sectors-go-unseen

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Cases:** none
- **Tests:** none

## Known issue

A disk that lies about half a minute of syncs loses records without a word.
