# old-disk-and-fast-clock-hide-a-spend

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of backups and restores
- **Cases:** `cursor_misses_no_spend_after_an_old_disk_and_a_restore`
- **Tests:** `cursor_misses_no_spend_after_an_old_disk_and_a_restore`

## How it showed

A watch is saved while the clock is an hour fast. The clock is mended, and the directory copied. The wallet watches more, and takes a cursor. The copy is put back, and the wallet watches an outpoint that is spent. `listspends` with that cursor omits the spend. 5c6418f6 has it too.

## Cause

A cursor covers the rows up to a serial. Only the clock kept an old disk from using a serial twice, and these serials were ahead of it.

## Fix

A node that writes a row while the serials are ahead of its clock gives the table a new id, once in each run. A cursor with another id covers no row. Nor does one whose serial is beyond the table's, which is what a fast clock leaves if it came after the copy.

## Cost

A wallet hears its old spends once more after such a start, after a change to a leader whose clock is behind the last row's by over a second, or from a member that lacks rows which its cursor covers.
