# rungs-readable-by-all

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `a_ladders_unshown_rungs_are_not_readable_by_other_users`, `higher_rungs_are_not_readable_by_other_users`
- **Tests:** `other_users_are_shut_out_of_saved_packages_even_in_an_old_directory`

## How it showed

Outside the systemd unit, any user of the machine could read a ladder's signed top rung in `saved`, and broadcast it.

## Cause

Files and directories took their modes from the umask.

## Fix

Directories are made 0700 and segments 0600. Each start also closes a `saved` or a `chain` that an older program left open. A backup's draft is always a new file of mode 0600.

## Cost

A tool that copies the data directory must run as the node's user, or as root.
