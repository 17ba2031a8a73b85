# builder-floods-a-builder

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Cases:** `listed_builder_starves_another_builders_links`
- **Tests:** none

## Known issue

Every link under its key is preferred.
