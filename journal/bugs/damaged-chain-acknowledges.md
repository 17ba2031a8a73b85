# damaged-chain-acknowledges

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `blocks_acknowledged_after_damage_are_lost`
- **Tests:** none

## Known issue

One bad bit unlinks the chain's log, and every later block is lost.
