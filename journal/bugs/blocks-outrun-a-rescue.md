# blocks-outrun-a-rescue

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Three blocks within a second of a heal use up its deadline. No node may be able to win that.
