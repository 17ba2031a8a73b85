# rival-makes-an-abandoned-parent-beaten

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `a_rival_beats_no_parent_that_was_abandoned`

## How it showed

Seed 500708 of `twins_offer_the_same` goes as [its neighbour](rival-makes-a-wanted-parent-beaten.md) does, but the wallet abandons the earlier record before it sends the rival. A separate child then withholds the parent as beaten, although no bump has beaten it.

## Cause

`is_beaten` asks whether the last record to have the parent is superseded, and whether any later call double-spends the parent. It does not ask whether that call is the one that superseded.

## What would fix it

To require that a double spend of the parent supersedes a record that had it. That was not tried. [The ledger's](../ledger.md) `withheld` is right here.

## Known issue

If a wallet abandons a parent and double-spends it with a rival that adds a coin, a child that was saved apart can go on waiting after that rival has gone. Submit the parent again.
