# undone-ancestor-lost-at-a-kill

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `ancestor_from_an_undone_block_outlasts_a_kill`, `ancestor_from_an_undone_block_outlasts_a_kill_on_a_sound_disk`
- **Tests:** none

## Known issue

A kill just after a reorganization leaves a saved child without its parent.
