# lost-chain-forgets-a-ruling

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `ruling_outlasts_an_emptied_chain`
- **Tests:** `ruling_outlasts_an_emptied_chain`

## How it showed

A relay ruled out block 3. Its operator emptied `chain/`, as several cures in the manual say to, and it went back to that block.

## Cause

The rulings were kept among files that peers can replace.

## Fix

Each is kept in `rulings/` as well, and a start copies the earlier ones there. A ruling counts if either has it.

## Cost

To take a ruling back, the operator deletes two folders in place of one.
