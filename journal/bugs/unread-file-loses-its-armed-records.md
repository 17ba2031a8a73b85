# unread-file-loses-its-armed-records

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of storage and monitors
- **Cases:** `unread_file_gives_back_its_armed_records`
- **Tests:** none

## Known issue

New rows take the keys of intact ones.

## How it showed

- **Steps:** Watch and arm ten channels, and save packages until there is a second file. Start while the first file gives EIO. Watch and arm ten other channels. Mend the disk, and restart.
- **Expected:** All twenty channels. The first ten do come back if nothing was armed meanwhile.
- **Got:** The file is read again, and its ordinary packages are back. Its ten armed records and ten watches are gone. Nothing says so, beyond the mark `incomplete` that the control has too. The file now ends in `.damaged`, which the manual says may be deleted.

## Cause

A row's key is its slot, and a new row takes the lowest free slot (`crates/saved/src/watch/draft.rs:74`, `:197`). The unread rows' slots look free. At the recall the later value of each key wins (`crates/store/src/saved/salvage.rs:132`). Packages are safe, since their serials are never used again. So each new row destroys one old row. Lines are those of 5c6418f6.
