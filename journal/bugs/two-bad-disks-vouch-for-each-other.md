# two-bad-disks-vouch-for-each-other

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the review of the stated limits, and a test of five members
- **Cases:** none
- **Tests:** `two_bad_disks_of_five_do_not_vouch_for_each_other`, `four_of_five_that_restart_together_go_on_with_one_empty_disk`

## How it showed

Three members of five had a commit. Two of those came back with empty or old disks while the third was slow to answer. The four others elected a leader, and the commit was lost although one sound disk had it. The manual called that a limit. It was not shown on real processes.

## Cause

A member that starts took the first three answers, even from members that were recovering themselves. In a group of three it needs every answer, so that was safe.

## Fix

It relies on members that have not caught up only after the rest have had a second to answer. It never does if its own disk was empty, or if another member knows that it is old.

Two old disks that nobody knows to be old can still vouch for each other while the third is down. That looks just like a power cut after which one machine stays dead, and a group must go on after that.

## Cost

Four members of five that start together take one more second. Two empty members of five wait until all five answer, or the other three have caught up.
