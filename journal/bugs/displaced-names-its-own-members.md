# displaced-names-its-own-members

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `displaced_event_names_only_rivals`
- **Tests:** none

## Known issue

Small, but it turns the promise check red most often, so fix it early.
