# import-keeps-a-known-ladders-old-rung

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a reading of the open leads, which real processes then confirmed
- **Cases:** `import_of_a_known_ladder_takes_its_higher_rung`
- **Tests:** `imports_in_either_order_keep_the_highest_rung`, `an_earlier_copy_gives_its_lighter_witness`

## How it showed

Two backups have the same ladder, on 1,000 sat and on 8,000. After they are imported in that order, it pays 1,000. An earlier copy's lighter witness was dropped in the same way.

## Cause

Both copies have one stamp, so the second was `known`, and only its ancestors were looked at.

## Fix

A higher rung and a lighter witness are news too. A copy from before the record's first call does not raise it, so an old backup leaves alone a ladder that was abandoned and then saved afresh.

## Cost

Such an import writes the record again, and answers `saved`.
