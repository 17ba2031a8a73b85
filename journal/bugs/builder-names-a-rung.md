# builder-names-a-rung

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Cases:** `one_builder_of_21_names_a_rung_that_it_has_guessed`
- **Tests:** none

## Known issue

One of 21 guesses a txid, and takes the fee from 1,000 to 128,000 sat.
