# markcomplete-is-answered-before-it-is-written

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of backups
- **Cases:** `kill_after_markcomplete_keeps_it`, `markcomplete_on_a_failing_disk_is_kept_or_refused`
- **Tests:** none

## Known issue

A kill undoes it, or a restore. This is `restores` 35015.

## How it showed

- **Steps:** Delete `saved/` and start the node. Call `markcomplete`, kill the node at the reply, and start it. Expected: complete. Got: `incomplete`. If the disk refuses writes at that moment, the call succeeds too. The disk then recovers, and a clean stop and start brings the mark back.
