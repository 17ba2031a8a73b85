# squeezed-builder-recovers-slowly

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the simulator's squeeze
- **Cases:** none
- **Tests:** `builders_with_twice_the_packets_that_they_need_recover_from_a_squeeze`

## How it showed

`ferro sim squeeze --nodes 30 --builders 6 --seconds 10 --tx-per-s 10` times 241 packages from 30 s after the squeeze. One payment took 13 s, and two builders still had queues of over a second.

## Cause

This was left of [slow-builders-do-not-recover](slow-builders-do-not-recover.md). We counted the builder's packets by kind. It needs 458 a second.

- Each rescue's one retry went through eight carriers, although most builders had signed for it. That was up to 420 packets a second.
- The builder took its own full network for peers that withhold, so it invited pushes: 300 a second. Only late deliveries showed it that it was congested, and in a squeeze none come.
- It held that lateness against its peers long afterwards. Its gossip went on hurrying, which doubled its packets.

## Fix

1. A retry goes by one carrier, the quickest, if most builders have answered and the rest lag or have been silent for 1.7 s.
2. A pool sync's page that takes two seconds also shows congestion.
3. A congested builder clears its peers' records.

| Changes | Seed 1: late; the slowest, s | The slowest in seeds 2 to 7, s |
|---|---|---|
| None | 1; 12.95 | 3.24, 4.06, 0.41, 2.32, 2.54, 3.60 |
| 1 | 0; 8.52, and one builder still queued | |
| 1 and 2 | 0; 2.82 | |
| 1 to 3 | 0; 1.87 | 0.30, 0.57, 0.34, 0.52, 0.65, 0.45 |

We also tried passing on no peer's question for heartbeats to a silent builder, an earlier last resort for payments, and longer waits before gossip's second copies. None gained clearly beside these three, and the last would let withholders delay an offer longer.

## Cost

By reasoning: if a courier's link to one builder is cut and the quickest carrier then drops a rescue, that builder gets it from the other builders' gossip. A builder whose chosen peers are mostly slow on purpose does not hurry, which they could already bring about.
