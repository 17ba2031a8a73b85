# unread-file-loses-its-armed-records

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of storage and monitors
- **Cases:** `unread_file_gives_back_its_armed_records`
- **Tests:** `new_rows_do_not_take_the_keys_of_unread_files`

## How it showed

A file could not be read at one start, and ten new channels were armed and watched. When the file was read again, its own ten were gone.

## Cause

A row's key is its slot, and a new row took the lowest free one. The unread rows' slots looked free, and the later value of each key won.

## Fix

Each salvage raises a stored floor, below which no new row goes, by more than 2²⁷ slots. The sets of slots have pages, so the gap costs almost no memory. If a wallet has added a row again meanwhile, the later copy stays.

Never using a slot twice at all was rejected: slots have 32 bits, and a busy tower would run out within months. A slot is used again only after this store has removed its row.

## Cost

The floor wraps round after ten salvages or more. If the floor is lost together with all the rows above it, only a random offset, one of 2²⁵, keeps the new rows apart from those. Both are by reasoning.
