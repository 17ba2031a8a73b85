# The pool's memory, and what its speed waits for

The tables described here have [since been replaced](pool-lookup.md), and [a later entry](relay-memory.md) accounts for a whole relay.

## The problem

A relay holds 75,000,000 vbytes, about 430,000 ordinary transactions, within 450 MiB for the whole
process. The simulator holds 12,000 pools in one. A builder's grows to a million, and one hash table
that doubles at that size stops the node for a tenth of a second.

## The layout

| Part | Choice | Instead of |
|---|---|---|
| Body | The raw bytes and both ids in one allocation, shared with blocks and gossip | A decoded tree, which is larger than all the rest together |
| Entry | 56 bytes in pages of 1,024, named by a 32-bit slot | A map by txid, whose growth moves everything |
| By txid; by spent output | 8 and 12 bytes: a slot, and 32 bits of keyed hash to grow by. A hit is confirmed against the body | Keys of 32 and 36 bytes; or trusting a 64-bit hash, which makes a wrong answer merely unlikely |
| Cluster | Only for two or more: members in order, each with a 64-bit set of ancestors | Lists of parents and children |
| Chunk index | The standard B-tree, with 24-byte keys | |

The alternatives in this table were not built. The result is 577 B of resident memory a transaction
(`cargo bench -p ferro-pool -- admission`), of which, by arithmetic, about 415 are the body.

A lone transaction takes the same path as a package, with shortcuts inside it: no cluster is stored and
the linearizer is not called. The plan had been a separate path. The first profile showed the time going
to the tables and the index, which that path would need too, so we kept one piece of code for one rule. It now has [a short way](below-gossip.md#lone-transactions).

Memory is reused but not given back: the pages and tables stay at the largest size that they reached.

## Removing a block

It runs on the main loop, so rescues wait for it. The first version took each transaction out of each
table in turn. Timers inside it gave about 15% to finding the transactions, 30% to the graph and 55% to
the tables and bodies: all cache misses, one after another.

Real CPU time for 180,000 of 300,000 (`cargo bench -p ferro-pool -- ample`, seed 1), on a machine
shared with more busy processes than cores. Each pair took turns three times.

| Step | Before, ms | After, ms |
|---|--:|--:|
| Sweep whole tables in the order of memory; look up 256 at a time, one link of the chain in each loop (`ef3353b`) | 399, 417, 542 | 153, 131, 176 |
| Put the index keys of partly confirmed clusters in the same sweep (`a935d43`) | 187, 130, 122 | 143, 134, 106 |

The second step is within the noise, though the profile had shown those removals as the largest item.
The first also took the large template from 55–82 ms to 36–47, by touching the bodies before the atomic
increments that clone them. On an idle machine the block takes 85–114 ms, or 0.5 µs a transaction. We
had hoped for 0.4. A block of 3,300 is too small to sweep, and costs over 1 µs a transaction.

## What did not help

A change to a cluster takes all its chunks out of the index and puts the new ones in, though most are
the same. We expected that leaving those alone would speed up eviction and replacement. `8d67927` does
that, and also moves an admission's first lookups next to each other. On an idle machine, medians of
three seeds in three alternating runs of the comparison with Kaspa:

| µs | Without | With |
|---|--:|--:|
| Admission | 2.39, 2.27, 2.41 | 2.58, 3.13, 3.11 |
| Replacement | 5.06, 4.63, 5.59 | 5.22, 5.65, 5.43 |
| Full pool | 5.55, 4.91, 5.75 | 4.56, 5.40, 5.43 |

No gain that we could tell from noise, and admission was worse in all three. The next commit removes it.
The largest single item left is the B-tree's insert, about a fifth of an admission.
