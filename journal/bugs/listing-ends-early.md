# listing-ends-early

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `a_listing_does_not_end_early`
- **Tests:** none

## Known issue

An empty page has no `next`.
