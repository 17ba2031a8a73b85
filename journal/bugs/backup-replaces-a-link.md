# backup-replaces-a-link

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_backup_leaves_a_link_alone`

## How it showed

A backup to a symbolic link reported success. It had replaced the link with a local file, and the copy on the other disk stayed old: 2 runs of 2. A named pipe was replaced too.

## Cause

The draft was renamed over whatever had the name.

## Fix

A backup refuses a name that is anything but a regular file. Following the link would let whoever can write to that directory have any file overwritten.

## Cost

The operator must give the real path. A link among its directories is still followed.
