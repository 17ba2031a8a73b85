# busy-filler-takes-the-room-for-rungs

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for many-climbs-drain-the-reserve
- **Cases:** none
- **Tests:** `ladders_keep_their_rungs_while_something_races_for_the_room_that_is_lent`, `spares_without_a_name_outlast_restarts_and_lending_until_the_log_takes_their_keys`, `a_reserve_that_is_cut_gives_back_only_its_end`

## How it showed

On a real ext4 of 64 MB, a process appended to a file and tried again every millisecond, while 400 or 2,500 ladders climbed. The reserve fell to almost nothing, and after a kill most ladders came back up to four rungs lower, in 5 runs of 7.

## Cause

[To lend a step](lent-reserve-is-taken.md), the reserve's file was deleted and set aside again, and the other process took the room in between. Each page that was lent for [a name](many-climbs-drain-the-reserve.md) lay free for it too.

## Fix

The file is cut by the step, and the rest is never let go. Nothing is lent for names any more: a climb that gets no name is written to [a slot in the reserve's own file](../../crates/store/src/saved/slots.rs), whose room is ours already.
That needs no inode either.

The same script now lost no rung in 13 runs, of which 10 came to need spares. One had no pause between tries, and two had no inodes.

## Tried

Cutting alone was not enough. The other process won most of the pages that were lent for names: in 1 run of 3, the room of 64 pages made 126 names, and all 400 ladders came back lower.

## Cost

- `saved/reserve` can now hold rungs. An older program ignores them, and deleting the file loses them.
- Once it has been cut the file has a length, which a start reads and a copy of the directory may pay for.
- The other process can still take each step that is lent to the log, so deletions may have to wait for room.
- A file system that copies on write may refuse a slot, and then only a name can keep the rung. None was tested.
