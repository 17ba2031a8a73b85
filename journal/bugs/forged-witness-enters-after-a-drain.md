# forged-witness-enters-after-a-drain

- **State:** open
- **Rank:** 1
- **Kind:** security, broken promise
- **Cases:** `a_forged_witness_never_enters_after_a_drain`, `a_refusal_after_a_drain_changes_nothing`
- **Tests:** none

## Known issue

The builder mines it and forks itself off. The same second verdict can refuse after draining.
