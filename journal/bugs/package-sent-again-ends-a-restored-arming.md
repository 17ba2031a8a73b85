# package-sent-again-ends-a-restored-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a reading of the restore
- **Cases:** none
- **Tests:** `a_package_that_is_sent_again_after_a_loss_ends_no_armed_record_of_the_backup`

## How it showed

A wallet submits a package, and then arms a rival of it. After a loss it submits the package again, and the backup is restored. The armed record ends, although a repeat never supersedes one. This needs no wrong clock, and was not run on real processes.

## Cause

The node had lost the first call, and so took the repeat for a bump.

## Fix

An imported live copy makes a later call a repeat. A repeat also keeps the index of its first call, which tells whether that came after [the fork](../forks.md).

## Cost

By reasoning, a restore writes each package again that was submitted since the loss. A repeat takes up to ten more bytes within `ferro data 2`, and one without them is read as before.
