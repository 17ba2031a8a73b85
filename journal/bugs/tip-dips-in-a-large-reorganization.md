# tip-dips-in-a-large-reorganization

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `tip_goes_down_in_a_deep_reorganization`, `a_long_reorganization_shows_no_tip_with_less_work`, `a_long_reorganization_returns_what_is_final_on_the_new_chain`, `six_block_reorganization_of_heavy_blocks_is_one_move`
- **Tests:** `a_reorganization_in_stages_ends_as_one_in_a_single_move_does`, `a_call_whose_write_ends_at_a_stage_is_judged_on_the_new_tip`, `a_reorganization_too_deep_for_memory_goes_in_stages`

## How it showed

When two branches together were over 512 blocks or 1 GiB, a node answered height 5 on its way from 9 to 10. Payments with lock times were dropped, and
a ladder paid 32,000 sat in place of 2,000.

## Cause

Such a reorganization does not fit in memory, so the chain goes in stages through tips with less work. Each stage was a change of tip like any other.

## Fix

The chain makes the stages by itself, and then reports the whole way as one change. Meanwhile the node is not ready, and the pool and the records stay
on the old tip: nothing is judged, and writes that end wait their turn. The new blocks are not in memory at the end, so the pool asks the chain about
each undone and each pooled transaction, and the records read those blocks from the disk before they get their looks.

Keeping aside only what fails for its locks would have been less. But a stage also trims clusters and evicts, for transactions that the next stage confirms.

The case with heavy blocks used to save its ladder after the winning blocks were made, and still wanted a rung for the last of them. [An older block costs none](ladder-counts-old-blocks.md).
It now saves the ladder before them, and 33d1d67 fails it as before.

A model review checked that. In the old order the last winning block was 15 ms older than the ladder, so no block had passed the ladder over. 33d1d67 paid the rung because it counted every old block.
999a5e3 paid it because it [guessed within two seconds](ladder-skips-a-block-of-its-own-second.md), and did not once 4 s were left between the two. A rung for any reorganization that gains height would satisfy the old case,
but would make a ladder at a node that was on a losing branch pay for old blocks again. The new order is also the stricter: old blocks cost nothing, so only new ones can show that a stage was counted.

## Cost

The node answers -28 and takes no packages from peers until the stages are over, and that lasts while its disk fails. The undone blocks are read once more.
Of a branch with over four million transactions that the new one lacks, only the oldest four million can return. Saved packages return in any case.
