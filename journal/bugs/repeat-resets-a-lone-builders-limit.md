# repeat-resets-a-lone-builders-limit

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `repeating_a_ladder_gives_a_lone_builder_nothing`
- **Tests:** `only_a_new_block_renews_a_lone_builders_allowance`, `a_lone_builder_does_not_get_halfway_again_at_a_second_copy`

## How it showed

One builder of three always asked for the next rung. It got halfway, as it may. Each time that the wallet repeated the ladder it got halfway again, and three repeats gave it the top.

## Cause

The mark was kept in memory, and a repeat, an import or a start made the ladder's state anew from its note.

## Fix

All of [a ladder's progress](../../crates/saved/src/disk/progress.rs) is in its note, and only a block that counts against the ladder clears the mark. An import keeps the lower of the two marks. Following a copy sets the mark first, or the builder could have had its halfway at each node in turn.

## Cost

A builder's first refusal after a block writes the note once more.
