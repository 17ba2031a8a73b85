# pruned-relay-is-made-to-start-over

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, security
- **Cases:** `stranger_makes_a_pruned_relay_start_over_again_and_again`
- **Tests:** none

## Known issue

A stranger does it 35 times in 40 s. One builder's invalid branch does it to all.
