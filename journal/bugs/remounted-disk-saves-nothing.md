# remounted-disk-saves-nothing

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the operator's tools
- **Cases:** `disk_that_is_writable_again_takes_packages`
- **Tests:** `a_file_that_was_opened_read_only_takes_writes_once_it_can_and_no_other_file_does`

## How it showed

A node started on a read-only disk, which was then mounted for writing. `/health` was 200, and every submission got `storage-failed` until a restart.

## Cause

The saved packages kept the descriptors that they had [opened for reading](no-start-without-writing.md), and `/health` forgets a failed save after a minute.

## Fix

Each write to such a file tries to open it for writing, and checks that it is the same file. Only the case, which mounts a disk, shows the whole of it.

## Cost

One more descriptor for each of two files.
