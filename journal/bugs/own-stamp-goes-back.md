# own-stamp-goes-back

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `status_is_of_the_newest_package_after_the_clock_was_set_back`
- **Tests:** none

## Known issue

After the clock is corrected, a confirmed rescue reads as conflicted.
