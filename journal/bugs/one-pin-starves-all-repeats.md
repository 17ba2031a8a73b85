# one-pin-starves-all-repeats

- **State:** open
- **Rank:** 2
- **Kind:** broken promise, security
- **Cases:** `pinned_package_starves_the_repeats_of_all_others`
- **Tests:** none

## Known issue

It takes the courier's whole budget.
