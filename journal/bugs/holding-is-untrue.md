# holding-is-untrue

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `holding_that_was_said_of_a_confirmed_package_is_never_withdrawn`, `receipt_is_withdrawn_when_a_reorganization_drops_the_package`, `receipt_says_holding_for_a_heavier_twin`
- **Tests:** none

## Known issue

After a reorganization, or for a heavier twin. Wallets are told to trust it.
