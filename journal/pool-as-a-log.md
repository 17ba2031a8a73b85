# The pool as a log, which it did not become

**Problem.** 52 relays must share eight cores. A model that kept its pool as a log took 3.7 µs for each transaction, blocks included, where a relay took 11 to 13. We profiled a relay to take the largest pieces of that model first.

## The index of chunks

An insertion asked for a whole page of 3 KB, and shifted half of it. Now [keys stay where they are put](../crates/pool/src/graph/page.rs), and a list of 512 bytes gives their order, with 24 bits of each feerate. Pages are found by the same hints. The page is asked for as soon as the fee is known.

    cargo bench -p ferro-bench --bench blocks -- --blocks 3 --seed 10      # and 11, and 13

| Admission, µs; three programs on one core | Seed 10 | 11 | 13 |
|---|--:|--:|--:|
| With [hashing in vectors](sixteen-at-a-time.md) | 5.39 | 5.22 | 5.32 |
| And the hints | 5.25 | 5.05 | 5.26 |
| And the early prefetch, with five repeated or needless steps left out | 5.07 | 4.85 | 5.08 |

The hints gain about a sixth of the index's cost, where we had expected half. Fees are whole numbers and most payments have one size, so feerates tie exactly, and a tie must read a key. The index takes a sixth more memory, which is 2 MiB.
