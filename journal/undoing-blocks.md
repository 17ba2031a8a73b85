# What undoing blocks costs

**Problem.** `reorg` is the hostile benchmark's worst class, because [48 nodes undo 100,000 transactions each at once](questions-and-revivals.md#where-the-rest-goes). Each of those cost 8 µs before the switch, which is six times what connecting it had.

**How we knew.** `cargo bench -p ferro-bench --bench blocks -- --undo` times each stage, and `perf` showed what was in them. A third was decoding and hashing the same blocks twice: once for the chain, and once to find what returns. The saved packages then read them a third time, on the main loop. Only a block that was undone alone stayed in memory.

## What we changed

- **Undone blocks stay in memory if they have 64 MiB together,** which is about what one full block always had. Most of their transactions are about to be pooled anyway. Longer ones are [read in pieces](deep-reorganizations.md) as before.
- **The walks ask for memory ahead:** the chain's index of an undone block, and the pool's storing and planning of what returns.
- **A new branch keeps the verified witnesses of the active one.** A node finds most of a rival block's transactions in the blocks that it replaces, and then verified them all again, at 50 µs for each real signature. Those of a stale block are still verified, since it may never have been valid.

    cargo bench -p ferro-bench --bench blocks -- --blocks 2 --block-vbytes 12000000 --undo --seed 5     # and 6, and 7

The programs shared one core of a busy machine, and had thin LTO and no compiler profile.

| CPU to undo 132,000 transactions, ms | Before | After | By what |
|---|--:|--:|---|
| The chain's move | 284, 286, 275 | 249, 248, 247 | asking ahead |
| Finding what returns | 417, 413, 413 | 207, 205, 202 | the blocks in memory |
| Preparing the pool, on the main loop | 451, 453, 450 | 366, 369, 365 | asking ahead: half for storing, and half for planning |
| The switch | 25, 25, 28 | 23, 23, 20 | |
| **All** | **1,177, 1,177, 1,166** | **845, 845, 834** | |

Six blocks of 20,600 transactions in all took 145 ms even before, beside a pool of 400,000. So a switch of that size which takes a second is waiting for a core or for its turn, and not for this code.

## What failed

- **Asking ahead for the coins and parents of what returns** gained nothing: 205 ms either way. Most parents are just behind in the same block.
- **Asking two links further in planning,** for the children's entries and bytes, lost 6%. It hashes each output twice more.

## What is left

Three quarters of the chain's move is reading the blocks once, and most of that is hashing. Storing every transaction's ids would save it, for a fifth more disk in every block that is never undone.
