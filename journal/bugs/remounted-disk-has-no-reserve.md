# remounted-disk-has-no-reserve

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for many-climbs-drain-the-reserve
- **Cases:** none
- **Tests:** `a_disk_that_was_read_only_gets_its_reserve_with_the_first_write_that_it_takes`

## How it showed

A store without a reserve started on a read-only disk, refused one write, and was remounted. It acknowledged 500 ladders and never made `saved/reserve`. Later the disk ran out of bytes and inodes, the ladders climbed,
and all came back lower after a kill, in 2 runs of 2.

## Cause

Any error but "full" was taken for a file system that cannot set room aside, and [the room](many-climbs-drain-the-reserve.md) was counted as held. That did no harm while a remount needed a restart.

## Fix

Only "not supported" counts so. After any other error the next write tries again. In the same run no ladder now comes back lower, 2 times of 2.

## Cost

Such an error does not fail the write, since a lack of file descriptors must not keep a package from being saved. A ladder that is acknowledged just then gets its room with the next write. While the error lasts, each commit makes a call that fails.
