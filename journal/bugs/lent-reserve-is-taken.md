# lent-reserve-is-taken

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `whatever_fills_the_disk_does_not_get_the_reserve_that_was_lent`

## How it showed

On a disk that something else kept full, such as the node's own blocks, the saved packages took deletions for a while and then no more. Their room never came back, and a ladder's climb had none either.

## Cause

The first write that borrowed from [the reserve](full-disk-cannot-free-itself.md) released all of it, and only the next new record set it aside again.

## Fix

The reserve lends 256 KiB at a time, until the write fits. After each such write, and each step of cleaning, it takes back whatever room there is.

## Cost

A few more system calls for each write while the disk is full. What is lent lies free until the write takes it. What another writer takes just then is made up from the next file that is cleaned away. At first that was [the whole reserve](busy-filler-takes-the-room-for-rungs.md), and not only the step.
