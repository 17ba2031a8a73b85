# copied-segments-are-not-synced

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Cases:** none
- **Tests:** none

## Known issue

A start syncs only the newest, so a power cut can take what was just copied into place.
