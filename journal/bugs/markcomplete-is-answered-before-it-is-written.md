# markcomplete-is-answered-before-it-is-written

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of backups
- **Cases:** `kill_after_markcomplete_keeps_it`, `markcomplete_on_a_failing_disk_is_kept_or_refused`
- **Tests:** `kill_after_markcomplete_keeps_it`, `markcomplete_on_a_failing_disk_is_kept_or_refused`

## How it showed

A node that was killed at the reply to `markcomplete`, or just after a restore, came back incomplete. On a full disk the call succeeded, and a clean restart undid it.

## Cause

The node replied at once, and wrote the file later, behind every queued write. A failure was only logged.

## Fix

The call syncs the file first, and only then clears the mark in memory and replies. A failure is error -20, and leaves the mark. A loss that is found meanwhile leaves it too.

## Cost

The call waits for a sync.
