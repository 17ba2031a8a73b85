# island-stays-apart

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Cases:** `island_stays_apart_after_a_heal`
- **Tests:** none

## Known issue

Relays that restarted during a cut never rejoin.
