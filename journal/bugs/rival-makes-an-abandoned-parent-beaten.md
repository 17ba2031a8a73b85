# rival-makes-an-abandoned-parent-beaten

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `a_rival_beats_no_parent_that_was_abandoned`

## How it showed

Seed 500708 of `twins_offer_the_same` goes as [its neighbour](rival-makes-a-wanted-parent-beaten.md) does, but the wallet abandons the earlier record before it sends the rival. A separate child then withholds the parent as beaten, although no bump has beaten it.

## Cause

`is_beaten` asked whether the last record to have the parent is superseded, and whether any later call double-spends the parent. It did not ask whether that call is the one that superseded.

## Fix

A double spend of the parent counts only if it supersedes the last superseded record that had the parent. A rival that adds a coin never does. [The ledger's](../ledger.md) `withheld` was right here all along.

## Cost

The rivals' records are read, latest first, and only for a parent that some superseded record has.
