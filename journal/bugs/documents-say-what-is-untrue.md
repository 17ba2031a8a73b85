# documents-say-what-is-untrue

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Three stale statements. And ldk-node silently stops at a block of over 4 MB, against §2.
