# waiting-quote-follows-junk

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `the_quote_of_a_waiting_package_goes_by_the_junk_in_the_relay`
- **Tests:** none

## Known issue

A package that the builders hold is quoted 219,001 sat more.
