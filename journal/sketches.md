# Repair that costs what is missing

Pool sync listed a neighbour's whole pool to find the little that a node lacked. In the hostile benchmark's rush, a builder read up to 215,000 offers a second for 3,500 new transactions.
A [shed payment](bugs/shed-payments-wait-for-a-pass-of-the-pool.md) behind 160,000 held ones took 13 s.

Two pools are never equal. At peak, what is on its way makes them differ by about a hundredth, at every feerate. That decided most of what follows. Only the last option was built. The others' figures are
worked out for 200,000 chunks, of which each side lacks 1,500.

| Option | Bytes of the question | Offers | Why not |
|---|--:|--:|---|
| List everything, as before | 0 | 200,000 | |
| One digest for each range of feerates | 500 | about 200,000 | Every range that holds much differs. |
| A Bloom filter of 16 bits a chunk | 400,000 | 1,500 | It misses one in 2,000, so several payments after a partition. |
| An invertible table, rateless or not | 70,000 | 1,500 | Each chunk is hashed into several cells on each link, nothing can be offered until enough has come, and an empty pool needs a second mechanism. |
| A digest for every 16 chunks | 50,000 | 44,000 | One difference has 16 listed. |
| **The same, and a lone difference names itself** | 100,000 | about 7,000 | |

The cells of one feerate magnitude are kept apart. Pools with different floors, or a block apart, then differ only in a few ranges, and a request can cover any part of the pool. So a sketch is only a filter on
the pages that there were, and at worst lets all through. Pages still come best first.

Nothing is kept up to date but one digest for each transaction, in an array. A sketch walks the index of chunks and that array, and reads no transaction. That allows a salt for each link.

It made three things needless: several pages under way at once, their budget on each link, and the server's second cursor for a floor that had fallen. One budget now bounds the sketching for all links.

## What it gained by itself

`ferro bench --hostile --seed 9201` on 32 idle cores, alternately at 57b98235 and d0494149, both built without LTO. Offers were read from `/metrics` of the first eight nodes, every two seconds.

| | Before | With sketches |
|---|---|---|
| Offers in a node's busiest two seconds, thousands a second: the median node | 795, 830, 875 | 250, 182, 265 |
| The same, at the worst node | 1,015, 1,133, 1,050 | 630, 399, 543 |
| Offers in the whole run, millions: the mean node | 11.0, 13.4, 12.3 | 7.3, 7.7, 7.4 |
| CPU of the whole machine, s | 2,689, 3,055, 2,939 | 2,518, 2,867, 2,455 |
| The switch to the other branch, s | 8.1, 7.7, 8.4 | 5.1, 7.3, 5.9 |
| Worst p99 by courier, s | 2.69, 5.87, 5.08 | 1.44, **7.73**, 3.57 |
| The gates | failed three times | failed, failed, passed |

So the peaks fell to under a third, and the machine's work by 6% to 16%. The tail is within the noise. We had expected fewer offers still, and did not trace the rest. Announcements are in these counts too, and a node that is far behind
really lacks much, which each of its links lists.

The simulator shows no gain, since it charges nothing for making a list. With seed 9101, a relay's µs a transaction went from 26.5 to 26.6 in `peak`, from 68.3 to 68.4 in `reorg`, and from 31.7 to 32.6 in `everything`.
After [a tie at peak](healing.md), seed 6, the slowest package took 6.1 s where it had taken 6.3.
