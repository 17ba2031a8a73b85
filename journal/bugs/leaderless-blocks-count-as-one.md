# leaderless-blocks-count-as-one

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `blocks_without_a_leader_count_against_a_ladder`
- **Tests:** `each_block_without_a_leader_costs_a_rung_once_there_is_one`

## How it showed

The members lose each other, and still hear the builder. Six blocks leave a ladder out, and the cut heals. The ladder paid 2,000 sat, and 64,000 without the cut.

## Cause

Each count of blocks started from the rung that is shown. Without a leader that stands still, so every block called for the same rung. The ladders of an `incomplete` store are held in the same way.

## Fix

A count goes on from the last one, for as long as the rung stays. After a restart it goes on from the least rung, which is on disk. The first version missed that a start sets a ladder's progress directly, and an older test of full disks failed.

## Cost

No format changes. By reasoning, if a builder's quote has raised a held ladder and its member then restarts, later blocks count from the quoted rung.
