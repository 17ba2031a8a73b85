# full-disk-keeps-a-ladder-from-its-deadline

- **State:** open
- **Rank:** 1
- **Kind:** broken promise, wrong answer
- **Cases:** `ladder_meets_its_deadline_while_the_disk_is_full`
- **Tests:** none

## Known issue

The tip stops after four blocks, and the node goes on answering from it.
