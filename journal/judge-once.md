# Judging once, and blocks that reuse the pool's work

## The problem

With real signatures a node passed on 13,800 transactions a second on one core, and only 49,000 on eight. The goals were 15,000 and 100,000. A pooled block of 30 MvB took
230 to 280 ms to connect, against a goal of 100.

**None of the three goals is shown to be met.** All figures here are from a virtual machine with a load of 100 to 150 on 32 cores, built without the recorded profile. Like runs differ by a fifth,
so they are CPU time, and no rate says much.

## The roofline

A signature takes 34 µs at best and 45 in the median, and a transaction has 1.28. So 100,000 a second need about six cores for signatures, and leave the main loop 10 µs for each.
It took 25. Half of that was the intake with the pool, two fifths gossip, and a tenth the links.

A block needs about 65 ms: two merkle trees, one look at each pooled transaction, and one index.

## Judging once

The pool judged a package, had its signatures verified, and judged it again. The answers lay in two B-trees, whose comparisons were the largest entry of the profile.

| What to keep | Result |
|---|---|
| The coins and fees | The cluster is staged and linearized twice, which is what an attacker makes dear. |
| The verdict, while the pool is unchanged | Under load it never is. |
| **The verdict, while the tip, its clusters' members and its coins' spenders are unchanged** | Only the floor and the room are tested again. |

Only the third was built. The pool's model commits such verdicts among other packages, blocks and reorganizations: in 400 histories, 5,875 were kept and each agreed with a new verdict.

    ferro throughput --ecdsa --rate 70000 --seconds 6 --seed 11     # and 12, 13; the node on eight shared cores, under perf

| | Before | After |
|---|--:|--:|
| Judging, µs of the main loop for each transaction | 10.0, 10.4, 10.7 | 7.7, 7.4, 7.6 |
| Taking in a job's outcome | 1.6 | 0.5 |
| The whole main loop | 25.5, 27.0, 28.2 | 24.2, 23.6, 25.7 |
| Passed on, thousands a second | 30, 26, 29 | 30, 40, 35 |
| The same on one shared core, at a rate of 17,000 | 12.5, 10.2, 15.3 | 12.0, 13.0, 12.9 |

The second column also has pool sync by sketches, which came in between. In an overload that costs 1.7 µs, and so hides half of the gain. The kept verdict and the hash tables landed together. By the profile,
the B-trees were about 2.5 µs of the 4 that were saved.

**We had expected more of the kept verdict.** The second judging had also been warming the cache for the commit, which now waits for the same memory itself.

Gossip asked for the memory of a whole message's 2,048 offers at once. Asking for 64 at a time took its handling of messages from 3.5 and 3.7 µs to 3.0 and 2.4.

### Threads

There were four verifying threads on any machine. Now there is one for each core, less one above four cores, and 16 at most. Wallets' calls and other nodes' rescues have lines and threads of their own.
A batch of calls used to wake a thread for each of its first 16 calls. Now only two jobs of a line may leave before they are full. None of this could be timed by itself on so busy a machine.
With all of it, `ferro bench --herd 15000 --nodes 5 --builders 1 --blocks 2 --block-interval 15 --rate 1000` had a p99 of 2.2 s for closes, and 1.0 s to their acknowledgement, in one run.

### Tried and dropped

`secp256k1` 0.33 took 44.3 and 45.3 µs where 0.29 took 45.8 and 48.6, at `-O3` and `-O2`. That is not worth a second copy of the library.

## Blocks

We had [refused to take the pool's word](block-cost.md#what-we-tried-and-dropped), since a bug in the pool could then split the network. It is now taken within these bounds:

- The pool must have been on the block's parent throughout its listing. Otherwise it speaks only for witnesses.
- A transaction with pooled relatives is checked in full unless all its parents come before it in the block.
- The merkle root, the sizes, double spends and the coinbase are always checked.
- A builder checks all but the witnesses of its own block before it shows it. So a split now takes a bug in the pool and also a dishonest builder.

The listing also notes where the pool has each transaction, so that the pool need not look for it again.

    MIMALLOC_PURGE_DELAY=20000 cargo bench -p ferro-bench --bench blocks -- --seed 11      # and 12, 13; the three builds at once

| ms of CPU, the median of blocks 2 to 4 | Before | The pool's word | And AVX-512 |
|---|--:|--:|--:|
| List the pool, and match | 47, 59, 43 | 47, 64, 43 | 42, 48, 51 |
| Validate | 114, 119, 101 | 75, 72, 56 | 70, 72, 51 |
| Prepare the pool, and switch | 34, 34, 26 | 29, 25, 24 | 27, 26, 20 |
| **To the new tip, with messages** | **198, 215, 172** | **154, 164, 126** | **142, 149, 125** |
| Tidy, save and free afterwards | 152, 145, 109 | 153, 161, 131 | 146, 163, 121 |
| A builder's assembly | 36, 38, 36 | 38, 38, 36 | 27, 29, 25 |

The save is probably a little dearer now, since validation no longer warms the coins for it. The benchmark itself had been waiting for ever, and had to be mended first.

| A merkle node, ns | |
|---|--:|
| The SHA instructions, sixteen hashes by turns | 97 |
| **Sixteen lanes of AVX-512** | 62 |
| With the rounds unrolled by a macro | 57 |
| And the words transposed by shuffles | 53 |

We had expected 25. The last two would save 3 ms a block for 30 more lines, and were not kept. Other processors use the first.

## What is left

- The three goals need a quiet machine, and a new recorded profile.
- The main loop's profile is flat: the intake has 8 µs, gossip 10 and the links 3. No one change brings that to 10. Eight neighbours' offers of each transaction, and the sketches, are the largest parts.
- A wallet's call is still judged before its write and again after it.
- Of validation's 60 ms, the block's index takes 22, the merkle root 13, and transactions with relatives about 12.
- The save takes 120 ms: 36 in the kernel, 15 waiting for the transactions' bytes, 15 for sorting and flags, and 8 for SipHash.
- Matching hashes the whole pool, however much larger than a block that is. It could begin with the best.
