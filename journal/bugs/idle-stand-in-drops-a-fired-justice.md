# idle-stand-in-drops-a-fired-justice

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `idle_stand_in_with_a_fast_clock_keeps_its_fired_justice_in_a_merge`
- **Tests:** none

## Known issue

A node with a fast clock that has only restored a backup, and fired a justice from it, drops that if a later backup of the same store disarms its channel. Merge the stand-in's backup into the first store instead.

## How it showed

It is what is left of [an earlier bug](merge-drops-a-justice-that-has-fired.md). That cure first kept every firing, and so brought back [a disarmed ladder that fires between two restores](disarmed-ladder-fires-between-two-restores.md).

## Cause

The two histories have the same calls, and differ only in whether the firing came before the disarming. A node with no call of its own therefore goes by stamps (`merge/amendments.rs`).

## Left to try

Note in a firing whether its row was due when it was imported, and let a later backup end only those.
