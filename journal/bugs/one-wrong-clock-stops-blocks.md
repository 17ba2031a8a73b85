# one-wrong-clock-stops-blocks

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** `one_builders_wrong_clock_stops_submitblock_everywhere`
- **Tests:** none

## Known issue

The other builders refuse their own templates.
