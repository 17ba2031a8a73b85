# packages-are-taken-for-watches

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang
- **Found by:** the promise check, with `watching+group-of-five` and seed 8008
- **Tests:** `no_piece_of_packages_is_taken_for_one_of_watches`

## How it showed

An emptied member logged that the group's watches could not be applied, at every start, and never caught up.

## Cause

A piece of a refill went to the watcher if its first byte was 0x80. A piece of packages began with its cursor, so one in 256 did too. No test had enough packages for a second piece.

## Fix

Pieces of packages have a first byte of their own.
