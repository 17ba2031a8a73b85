# New ledgers name coins by SipHash

## The problem

The ledger keeps 12 bytes of a keyed hash in place of each txid, and files it under 8 more. Both were seeded XXH3, under a comment that nobody could search for a collision.
XXH3 makes no such claim. Two txids that shared both would share their coins. No attack was found: a review of what we rely on raised it.

## Options

| Option | Result |
|---|---|
| Whole txids | 20 more bytes on each transaction, of about 120 that are written. Not built. |
| **SipHash-2-4, under a random key of 128 bits** | A keyed function that is made for this. |
| One hash for both the name and the index's key | It would save one hash in two, but each caller would have to carry it. Not built, for the cost below. |

The key of the cache in memory stays XXH3, under a seed of its own. The cache compares names, so a collision there costs only time.

An old ledger cannot be converted, since it holds no txids. It keeps XXH3 until its coins are made again. To have that done, stop the node and create the empty file `chain/damaged`: a node
that keeps every block needs no peer for it.

The key goes in a new format of the log's records, and not in a further field of the old. An earlier release would have ignored that field, looked coins up by the wrong hash, and denied them.

## What it costs

`cargo bench -p ferro-store --bench chain -- --blocks 6`, with 180,000 transactions a block. Old and new ran alternately, with three seeds each, on a machine whose cores were all busy.

| CPU for each transaction, µs | XXH3 | SipHash |
|---|---|---|
| `--mix fresh` | 1.19, 1.36, 1.35 | 1.35, 1.55, 1.47 |
| `--mix mature` | 2.93, 3.44, 3.34 | 3.84, 2.83, 3.52 |

That is about 0.16 µs, or 0.05% of a core at 3,000 transactions a second. In the second row it is lost in the noise. Each record of the log grows by 16 bytes, and the ledger not at all.
