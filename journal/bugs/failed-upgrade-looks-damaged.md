# failed-upgrade-looks-damaged

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang
- **Cases:** none
- **Tests:** none

## Known issue

After the older program has run again, good packages are refused.
