# many-climbs-drain-the-reserve

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `thousands_of_ladders_keep_their_rungs_on_a_full_disk`, `ladders_keep_their_rungs_on_a_full_disk_that_has_no_inode_either`, `a_ladders_own_write_asks_for_room_for_its_spare_and_so_does_each_later_one`, `many_climbs_on_a_full_disk_leave_room_for_the_names_of_later_ones`, `a_climb_that_did_not_fit_in_a_write_does_not_wait_for_the_next_try`

## How it showed

On a model disk that needs a page for every 20 names, 1,000 ladders emptied the reserve in 11 climbs each, and six of them kept the twelfth through a kill. A fixed share for names raised that to about 1,200 ladders, and 3,000 still lost rungs.

## Cause

[A climb on a full disk](rung-is-lost-with-a-full-disk.md) goes to the log's reserve, and failing that becomes the name of an empty file. But names take room too, once the directory has to grow, and each took an inode.

## Fix

Each write says how many ladders the node has or is saving, and the reserve holds 512 bytes for each that the log cannot take. A ladder is acknowledged only once that room is there. It needs it once, however often it climbs.
If no inode is left, the name is given to a file that exists.

On a real ext4 with no byte and no inode left, 16,000 ladders climbed 13 times. All had a name for the last rung, where none had before. With inodes, a store of that size had room enough either way.

Also, a climb that did not fit among the 512 changes of a write that succeeded waited for up to a second, with no spare. It now follows at once.

## Cost

Beyond 512 ladders, 512 bytes of the disk for each, ended ones included until they are forgotten. Other records cost nothing. A node saves nothing new while it lacks that room, which after an upgrade can be a little sooner than before.
Ladders that an older program acknowledged get their room at the first write, if there is any. The room was at first lent to the directory, where [another writer could take it](busy-filler-takes-the-room-for-rungs.md). A climb that gets no name is now written into the reserve's file.
