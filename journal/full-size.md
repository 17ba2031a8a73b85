# 12,000 nodes

All 12,000 ran as processes, once. **Two calm minutes had nothing late. Under attack the courier held and gossip did not**, and every goal for time was missed.
[The figures](runs/scale.md#12000-nodes) are with the other runs. This entry is about how the machines were used, and what went wrong.

## How many nodes a machine holds

We could have at most 2,048 cores, for about 25 minutes. [Rehearsals](../results/scale/rehearsals) put 33 to 57 relays on machines of 8 cores.

| | A relay | A builder |
|---|--:|--:|
| Cores at peak | 0.10 to 0.11 | 0.3 |
| Cores under attack | about 0.2: 33 filled a machine | 0.6, and 1.3 if flooded |
| Peak memory under attack | 460 to 500 MiB | 820 to 1,100 MiB |

So the storm wants 2,400 cores, and **we knew beforehand that it would be short of CPU**. We ran it anyway, since a smaller network says nothing about 9,600 couriers at each builder, or about long paths.
Three choices followed.

- **Relays keep 160 MB of blocks** (`chain.keep_bytes`), which is two or three. All else is default. A shorter calm would not have saved enough disk.
- **Nodes delay their own links** (`--latency world`). Real delays between sites [worked](../results/scale/rehearsals/220-settings.txt), but they are added to the director's calls and polls, which time the attack classes.
- **`job_niceness` stays at its default.** On full machines, 0 made fewer packages late than 5 in one run of each, and blocks lagged as much.

## What a starved relay does

In the last rehearsal (`070efa2:results/scale/408-hostile.txt`), 44 packages were late. The 20 that were missing at many builders all came from three relays that served many wallets, and were up to six minutes behind the chain.
We reproduced that (`070efa2:results/crowded-blocks/starved-relay.txt`) with one relay that shared a core with busy loops. With an eighth or a fourteenth of the core it connected each block within 50 s. With a
twenty-third it fell behind on gossip, and so lacked two fifths of the next block. It then fetched those transactions both ways, and took 105 s. It was never stuck, but it never caught up.

Such a node could drop gossip until it has the block. But if all relays lag, as they do here, that would stop gossip everywhere. It now [slows to a trickle of the best](bugs/starved-relay-makes-payments-late.md).

## Two false starts

The machines' packets pass through a tunnel, which has one thread on each machine.

1. **Five builders to a machine** had been fine with 300 couriers each. With 9,600 each, all dialling in the first seconds, four of the six such machines never came up. Their tunnels took a whole core, had up to 600 MB
   of packets waiting, and had sent 680,000 handshake segments again. Couriers gave up and dialled again, which we think kept it so.
2. **Two builders to a machine** used a tenth of a tunnel on the others. But those four did not recover, even with every node restarted. We gave them up, and started a third time.

That cost five minutes, so the calm part was two minutes and not five, and the time ran out before the split attacks and before most hosts had taken stock.

**Our wrong guess was that a rehearsal with the same density is the same load.** A builder's links grow with the network, and so does the number of machines that a tunnel talks to. `lab/tools/many-couriers` had measured those links, but on loopback.
One thing here is ours to mend: nothing spreads out the couriers' first dials, so a builder on a slow path that 9,600 nodes dial at once may never get its links up.

## The bottleneck

**It is the relays' machines: their cores, and their tunnels.** They were 10 to 18% idle when calm and 3% in the storm, and the tunnel took 64 to 78% of its core in the first calm minute. While the pools were being filled,
many machines did not answer each other for a time, and the relays' pools were not full at the start. Gossip crosses several such machines, and a courier only one.

| | Calm | In the storm |
|---|--:|--:|
| A full block reaches the median node, s | 10 to 14 | 22 to 52 |
| The last node | 57 | up to 198 |

We cannot say how much of the gossip's tail would remain with cores to spare. On 48 nodes the same attacks give a p99 of 0.7 to 1.9 s. On 408 nodes, at nearly the same density, the median `sendrawtransaction`
in the storm took 1.5 s, and here 4.3.
