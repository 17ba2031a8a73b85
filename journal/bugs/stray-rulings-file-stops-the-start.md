# stray-rulings-file-stops-the-start

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a model review of 063c7cb4
- **Cases:** `stray_file_named_rulings_stops_no_start`
- **Tests:** `stray_file_named_rulings_stops_no_start`

## How it showed

A file named `rulings` in the data directory stopped the start.

## Cause

The second copy of the operator's `invalidateblock`s is a folder of that name, and any error in listing it failed the load.

## Fix

A file holds no rulings, as a missing folder holds none. The node warns whenever it has a ruling that it cannot copy there.

Going on after *any* error was the first idea. But a folder that cannot be read may have the only copy of a ruling, so that still stops the start.

## Cost

None.
