# What grows in an hour of overload

All figures are from real processes on a busy machine (raw: `070efa2:results/record-memory.txt`).

## The unexplained growth was the load

In [the first hour](floor.md#halving-was-wrong), one relay's memory rose by 10% in the second half, and its disk from 473 to 783 MiB.
We looked for a leak, and first counted its calls. `lab/tools/overload` gives each quarter a new seed, and the seed shares out the wallets.
In a small run that relay had 149, 85, 73 and 225 calls a second. Its records tripled in the last quarter, and it had to keep them.

The tool now prints every relay, with its calls, its records and their size. The load is unchanged.

The smaller creep had another cause. Under `heaptrack`, over 420 blocks, the heap grew from 28 to 46 MiB. All but 0.5 MiB of that was the log of
events and the memory of refused parents, which were still filling. Both have bounds.

## One real leak

The difference between two peaks had put a waiting package at 240 to 290 bytes. We watched one node fill instead, and saw 630.

    ferro bench-saved --packages 1500000 --seconds 10 --seed 3      # and /metrics every 3 s

An evicted record kept its transactions until its next look. Calls in batches evict faster than those looks are done, so the backlog held
hundreds of thousands of them, and the allocator did not give that memory back. They now count against the 16 MiB of the waiting from the end of the
turn in which they leave. That is also why the benchmark's peak had been higher on a quiet machine.

| | MiB at 1,300,000 waiting | Bytes for each, from about 100,000 on |
|---|--:|--:|
| With the store's index in pages (13 bytes a record, for 40) | 1,237 | 630 |
| And no backlog | 899 | 333 |
| And no hash tables that double | 761 | **206** |

A hash table that doubles cost all of its new size, because the old blocks were not used again. The index of txids and coins is now the
pool's [ordered table](pool-lookup.md), which grows by a fifth and shrinks when it is half empty. It has 16 shards and not 256, so we reckon that
growing one takes 2 or 3 ms at a million records. We had first taught the hash table to shrink, and took that out again.

## What is left

A settled record still has about 120 bytes in memory, by our reckoning, and its 48-byte entry is reused but not given back. So a relay's memory
follows the records that it must keep, and one whose wallets triple does not stay within 2%. An index on disk would cost each call a search, since each must
learn whether it repeats or supersedes a settled record. We did not build one.

## CPU

A profile of the calls was flat. Wake-ups and the sync are about two fifths of it. We took out what was plainly needless: asking the disk about
a record that the last block has just confirmed, searching it for a parent whose coin is known to be old, pushing toward other builders when
there are none, and rounds through waiting records that the floor rules out. Holding syncs back to share them would save more, and would delay rescues.

**It was not enough.** Side by side with e160449, `ferro bench-saved --seconds 20` took 182, 170 and 173 µs a call, against 166, 160 and 161.
An earlier build, b6b16d8, gave 176 and 193 against 171 and 189. The largest part that is ours is the look
that each evicted record gets, at 7%. The peaks of those runs differ by about 290 bytes for each waiting package before the restart and 220 after
it, so by that cruder measure the goal of 250 is met only after a restart.

## The hour again

`lab/tools/overload` at 34bda57, once (raw: `070efa2:results/overload.txt`). In the second half the five relays' memory changed by −1, 2, 7, 10 and 27%. The two whose
records fell stayed level, and the one that grew most went from 361,000 records to 1,525,000. That is about 110 B for each, so the goal of 2% is
met only where a relay's own wallets are steady. The saved files stayed within 1.3 times their records, and shrank with them.
