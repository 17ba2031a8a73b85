# island-stays-apart

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `island_stays_apart_after_a_heal`
- **Tests:** `an_island_rejoins_when_the_builders_move_on_or_its_tip_is_overdue`

## How it showed

Eight relays were restarted during a cut, and had none of nine new blocks 45 s after it had healed.

## Cause

Only the redialling of lost peers mended a partition, and a restart forgot them. With full slots nobody else was dialled.

## Fix

A node [turns to a builder](never-turns-to-a-good-source.md) while it is starting, when most builders on its courier's links have been ahead for 10 s, and when no block has come for three intervals. The link keeps its slot, so the island stays joined.

## Cost

While no builder makes blocks, every relay dials one about every 45 s.
