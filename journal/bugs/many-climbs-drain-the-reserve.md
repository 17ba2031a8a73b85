# many-climbs-drain-the-reserve

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `thousands_of_ladders_keep_their_rungs_on_a_full_disk`, `many_climbs_on_a_full_disk_leave_room_for_the_names_of_later_ones`, `a_climb_that_did_not_fit_in_a_write_does_not_wait_for_the_next_try`

## Known issue

A full disk has room for about 11,000 climbs, and after those for the rungs of about 1,200 ladders. A store of over 4 MiB has at least five times that. If more ladders climb, and the node ends before the disk has room, they come back on a lower rung. Each climbs again when it meets its rival, and still goes to the top for its deadline. Free the disk before you restart the node.

## Cause

[A climb on a full disk](rung-is-lost-with-a-full-disk.md) goes to the log's reserve, and failing that becomes the name of an empty file. But names take room too, once the directory has to grow, and the log had taken all of it.
On a model disk that needs a page for every 20 names, 1,000 ladders emptied the reserve in 11 climbs each, and six of them kept the twelfth. The figures above are from that model. No real file system was tried.

## Tried

Names now have a part of the reserve that the log cannot take, and borrow it by the page. A ladder needs that room once, however often it climbs, and all 1,000 keep their rungs. That costs a quarter more reserve.

Also, a climb that did not fit among the 512 changes of a write that succeeded waited for up to a second, with no spare. It now follows at once.

Room for every record's name would cure the model, but would set 180 MB more aside for 900,000 packages, most of which are no ladders. It would not help a file system that is out of inodes. That was not built.
