# unservable-branch-stops-builders

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** `pruned_relay_cannot_carry_blocks_between_builders`
- **Tests:** none

## Known issue

Pruned relays cannot carry it, and builders wait 60 s after each header.
