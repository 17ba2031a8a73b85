# What a relay does when blocks are scarce

## The problem

In `ferro bench --scarce` a relay should spend at most 0.7 times e160449's CPU for each accepted transaction. [The new floor](floor.md) stopped transactions
from crossing the network twice, and yet the figure rose to 1.16 times.

**The denominator is the distinct transactions that some node accepted: 28% of those offered.** Every refused call is in the numerator, and so is each tick of
each link, which now carries little. Refusing sooner what will be evicted anyway would make the figure worse.

## Where it goes

We had expected waste in the pool: fetching what is then refused, evicting, and restoring. A profile of real relays (raw: `070efa2:results/pool/scarce.txt`) has little of it.

| Share of a relay's CPU | % |
|---|--:|
| The RPC thread, of which a quarter is going to sleep and waking | 27 |
| Judging and saving wallets' calls | 12 |
| Links: system calls, encryption and encoding | 19 |
| Gossip, of which 2 is pool sync | 9 |
| Admitting what peers send, of which 0.7 is eviction | 6 |
| Waiting records, mostly the patrol | 4 |
| The main loop's waking, timers, and the rest | 23 |

## What we changed

Each of these was 1 to 4% of an earlier profile. None was timed alone.

- A call goes straight to its handler, and not through the router (9497152). The RPC thread went from 32% to 27%, together with payments joining the main loop's turn.
- A quote first tries what the chunk lacks to reach the floor, and one sat less. Those two probes usually end it.
- Refused parents are remembered in a hash table and a queue, in place of two B-trees.
- The patrol tries a payment that is under the floor in one lap of eight (c1ec6ab). If such a payment's wake-up were ever missed, it would wait eight times as long.
  Packages and ladders are tried as often as before.

## What it gave

    ferro bench --scarce --nodes 12 --builders 2 --blocks 3 --block-interval 20 --rate 1500 --seed S --program PROGRAM

| Seed | 41 | 42 | 43 |
|---|--:|--:|--:|
| e160449, µs | 95.3 | 87.2 | 92.7 |
| Now | 90.0 | 82.9 | **103.3** |
| Ratio | 0.94 | 0.95 | **1.11** |
| Bytes for each byte | 1.71 to 1.08 | 1.68 to 1.13 | 1.69 to 1.08 |

They ran by turns on a shared machine, whose load average was 20 to 48. "Now" includes all other work of the same hours. **The goal is missed**, and these runs cannot show a change of a tenth.
It was not run at 48 nodes.

What is left is a wake-up and a cold HTTP stack for each call, and a write for each link and tick. We did not build two ideas. The RPC thread could rest
before reading, as the main loop does, but it cannot tell a rescue from a payment until it has read it. Or it could judge a call itself while the main loop rests, but that puts
a lock on the node, and payments now join a turn anyway.
