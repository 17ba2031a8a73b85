# Real processes on many machines

The largest network that has been run is **12,000 nodes on 241 machines**, at the full 3,000 tx/s. When calm, nothing was late. **Under attack, 192 packages took over ten seconds**,
none of them a rescue by courier. The largest that has had no late package in a storm is still 5,672 nodes, of older code and under milder attacks.

[The page on many hosts](../../lab/load/README.md) explains the commands and the method, and the merged reports are in
[`results/scale`](../../results/scale). Every figure here is from real processes unless it says
otherwise, and each row is a single run.

The machines were virtual, with 8 cores (AMD EPYC, of uneven speed) and 32 GiB. Their traffic went
through tunnels, which with the rest of the system took about one of those cores. They shared a
site, so the eight regions are the delays of `--latency world`.

## 12,000 nodes

    ferro net plan --hosts hosts.txt --plan plan.toml --nodes 12000 --builders 40 --latency world \
        --no-courier-every 5 --remote-rpc --set chain.keep_bytes=160000000
    ferro net load ... --seconds 120 --settle 25 --seed 2641                        # 300 s at 408 nodes
    ferro net load ... --seconds 300 --settle 45 --seed 2642 --first-coin 200000000 \
        --hostile --fill 35 --mass-exit 250 --reorg-at 155

At 508bba0, with 56 or 57 relays on each of 213 machines, and one or two builders on each of 22. The rehearsal on 408 nodes was at 464c632, with 52 relays and up to five builders to a machine.
[Another entry](../full-size.md) has the two false starts, and the bottleneck. Times are seconds, and **bold** is a missed goal.

| Calm | Goal | 408 nodes | 12,000 |
|---|---|--:|--:|
| p99 by courier | 0.4 | 0.52 | **0.57** |
| By gossip alone | 0.8 | 0.57 | **1.61** |
| Ordinary payments | | 2.2 | 3.3 |
| The slowest package | 6 | 3.0 | 4.7 |
| Late, or past a deadline | 0 | 0 of 7,765 | 0 of 3,059 |
| A relay's CPU in the first and second minute, µs a transaction | +15% | 21.5, 25.2 | 21.5, 24.9 |
| A builder's | +15% | 70, 75 | **92, 95** (+28%) |

The calm run of 12,000 still ends in `FAIL`: 31 relays had not connected the last block when their hosts took stock. Its clocks were within 76 ms at the start, and the bound with drift is 141 ms.

| Under attack | Goal | 408 nodes | 12,000 |
|---|---|--:|--:|
| The worst class's p99 by courier | 1 | 2.23 | **1.59** (ladders; the other classes 0.97 or less) |
| By gossip alone | 3 | 4.35 | **11.0** (one honest peer; ladders 10.0, the others 6.9 or less) |
| By `sendrawtransaction` | 3 | 11.3 | **never** (one honest peer; the others 8.9 or less) |
| The attack classes' rescues: late; past their deadline | 0; 0 | 3 of 14,275; 1 | **178 of 14,344; 3** |
| The mass exit, other rescues and ordinary traffic: late | 0 | 44 of 82,057 | **14 of 82,528** |
| The mass exit's p99: by courier; by gossip | | 1.22; 1.20 | 1.66; 4.78 |
| Transactions undone by the reorganization | | 20,400 | 20,400 |
| Machines that lost power | | 2 | 12, with 2 builders and a gateway's node |

Of the 178, 173 were from the node with one link, and five were ladders without a courier. The 14 were ordinary payments. *Never* is over 15 s for the attack classes.

**That storm was not the whole benchmark.** The relays' pools were not full at its start. The machines were stopped before the two split attacks, and before most hosts had taken stock, so its untimed traffic is not accounted for and its final tips are not judged.
Only a quarter of each machine's relays were on the disk that loses unsynced writes. One clock timed the attack classes. For the other rows, 35 hosts' clocks were uncertain by over 0.1 s, and the worst by 4 s.

## The whole exit, again

    ferro net plan ... --nodes 204 --builders 20 --latency world --no-courier-every 5 --set chain.keep_bytes=320000000
    ferro net load ... --seconds 3600 --settle 100 --mass-exit 250 --seed 2631

At 42f53de, with five builders or eleven relays on each of 21 machines of 4 cores, and peak traffic as well. **None of 874,749 recorded packages was late, and no deadline was missed.** The slowest took 8.4 s.
p99 for a close was 0.53 s by courier and 0.91 s by gossip. Of 7,799,318 other acknowledged transactions, all were confirmed, replaced by their own wallets or in conflict with the chain. Full pools refused another 2.5 million calls.

**The report (`070efa2:results/scale/204-exit.txt`) still says `FAIL`, because three machines vanished**, one of them with five builders. We do not know why. One left no record, and of two we have the first 37 minutes.
So 114,950 timed packages have no recorded call. The builders' records show 72,973 of those at all 15 surviving builders within 5.2 s. The other 41,977 were never seen, and we take it that they were never sent. So about 860,000 channels closed, not 900,000.

| Until minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| A relay's cores | 0.101 | 0.096 | 0.091 | 0.094 | 0.105 | 0.114 |
| Its bytes for each byte | 1.24 | 1.24 | 1.24 | 1.24 | 1.25 | 1.21 |
| Its peak MiB | 308 | 366 | 373 | 378 | 382 | 383 |
| A builder's µs a transaction | 71 | 82 | 80 | 76 | 89 | 92 |

Bytes and memory are level. CPU is level for 40 minutes, and then about a fifth higher, which we have not explained.

## 5,672 nodes, and 400 beside them

    ferro net plan --hosts hosts.txt --plan plan.toml --nodes N --builders B --latency world \
        --builder-weight 8 --no-courier-every 5 \
        --set job_niceness=5 --set gossip.tick_ms=200 --set gather_ms=100
    ferro net host ...
    ferro net load ... --seconds 300 --settle 50                                    # calm
    ferro net load ... --seconds 300 --settle 72 --mass-exit 250 --reorg-at 70      # storm

At e2ea2d5. The three settings [suit crowded hosts](../short-of-cpu.md), and are not the
defaults. The large network had 40 builders, and 41 or 48 nodes on each machine. The small one had 9
builders, and 44 or 45 nodes on each of 9 machines. Both had a block of 30,000,000 vbytes a minute, bursts of 10,000
tx/s, and 20 rescues a second. The large calm run was cut to 270 s and 48 more, and each storm began on a new network.

Times are seconds until 95% of the builders hold a package. For rescues they are those of the worse class.

| | 400, calm | **5,672, calm** | 400, storm | **5,672, storm** |
|---|--:|--:|--:|--:|
| tx/s offered | 3,510 | 3,502 | 3,770 | 3,877 |
| tx/s accepted | 3,499 | 3,491 | 3,760 | 3,866 |
| By courier: p50 | 0.19 | 0.19 | 0.24 | 0.25 |
| p99 | 1.03 | **1.11** | 1.43 | **1.86** |
| slowest | 3.4 | 2.4 | 4.9 | 5.1 |
| By gossip alone: p50 | 0.34 | 0.32 | 0.44 | 0.62 |
| p99 | 1.51 | **1.25** | 2.92 | **2.69** |
| slowest | 2.0 | 2.8 | 10.9 | 5.5 |
| Ordinary payments: p99 | 6.3 | 5.1 | 8.7 | 8.3 |
| slowest | 9.999 | 9.4 | 11.2 | 9.8 |
| Over 10 s | 0 of 7,519 | 0 of 6,839 | **6** of 81,902 | 0 of 82,183 |
| Past their deadline: 3 blocks, **extended to 11** near a storm's reorganization | 0 | 0 | 0 | 0 |
| A relay's CPU, µs a transaction | 36.0 | 32.4 | 38.2 | 35.8 |
| A relay's bytes for each byte | 1.52 | 1.46 | 1.86 | 1.74 |
| The largest relay, MiB | 467 | 490 | 438 | 531 |
| A builder's CPU, polls included | 68.5 | 91.3 | 84.4 | 109.4 |
| A builder's bytes for each byte | 1.84 | 2.29 | 2.21 | 2.76 |
| The machines' idle time | 14% | 18% | 6% | 7% |
| Bound on any host's clock error, ms | 10 | 12 | 11 | 19 |

![Rescue time, bytes and CPU at 400 and 5,672 real nodes](real-against-size.svg)

- **A relay's costs do not grow with the network.** A builder's CPU does, by a third, which is over the
  goal of a quarter. It has 4,500 courier links for 320, and 39 other builders for 8.
- **The gates held at 5,672 with nothing to spare.** The same storm broke promise 3 at 400 nodes, for five
  payments and one close by gossip. The machines decide that, not the size.
- Costs are from `/proc` and the nodes' byte counters. Attackers' transactions are work, but are not in the
  divisor. Seen from outside the machines, in the middle of the large storm, the median one used 100% of its
  cores and 82% of its memory.
- `ferro check` found no other broken promise among those that these records let it judge: replies, admissions,
  blocks and tips. Of the large storm's 981,000 ordinary transactions that were counted, 89 were unconfirmed at the end.
- The large calm run was first reported (`070efa2:results/scale/5672-calm.txt`) as failing, with 216 nodes on another
  tip. All had ended on one, though 114 reached it up to 27 s after the run should have ended. That was
  [a mistake in the merge](../many-machines.md#mistakes-in-the-measuring), and the same records now pass (`070efa2:results/scale/5672-calm-merged-again.txt`).

The storms added a mass exit of 250 packages a second, and:

| | 400 nodes | 5,672 nodes |
|---|--:|--:|
| Loops of 500 bumps a second, which fell up to 28 s behind | 1 | 1 |
| Orphan floods, each of 1,000 a second at 8 nodes, on every fourth machine | 2 | 32 |
| Withholding relays, two to a machine | 18 | 248 |
| Transactions undone by the 6-block reorganization | 34,959 | 31,225 |
| Machines that lost power, and were started again within seconds | 1 | 7, with 2 builders |

Only a quarter of each machine's nodes kept their data on the disk that loses unsynced writes. The
others were killed, but kept what the kernel had cached. Those machines' attackers did not return.
One more machine joined the large storm 6 s late.

## The bottleneck at 5,672

**It is the CPU of a machine that holds 48 nodes.** Every block reaches them all at once. The machines had
under 5% of idle time for two fifths of the large calm run, and for three quarters of the storm. Before the first
full block, p99 was 0.4 s by courier and 0.5 s by gossip. After it, a wallet's node took up to 0.9 s at p99 just to
acknowledge. In the storm a full block reached the median node in 12 to 30 s, and the last in up to 160 s.

| For 48 nodes at peak | |
|---|---|
| CPU | All of 8 cores. At 25 nodes to a machine, an earlier storm barely showed |
| Memory | 19 GB after five minutes |
| Disk | 3.7 GB a block; 27 GB for five minutes of storm |
| Network | About 50 MB/s in and 35 out, measured with 40 nodes |

## What the simulator predicted

`ferro sim peak --nodes 6000 --seconds 14 --tx-per-s 179 --gossip tick_ms=200 --courier on|off`, at fda93d0.
It is *simulated*, with 6% of the traffic and a core for each node.

| | Simulated, 6,000 | Real, 5,672: first minute | Whole calm run |
|---|--:|--:|--:|
| By courier: p50, p99 | 0.12, 0.18 | 0.17, 0.39 | 0.19, 1.11 |
| By gossip alone | 0.17, 0.24 | 0.24, 0.48 | 0.32, 1.25 |
| Ordinary payments | 0.88, 1.20 | 1.24, 1.91 | 1.52, 5.08 |

At 400 nodes it gave a p99 of 0.178 s by courier, at an earlier commit. It does not model nodes that compete for
cores, so it is within a factor of two on the medians and misses the tails. `ferro sim everything` is a different
storm, with pins, so it predicts nothing here.

## The exit of 900,000 channels

    ferro net plan ... --nodes 200 --builders 25 --latency world --no-courier-every 5 --set chain.keep_blocks=24
    ferro net load ... --seconds 3620 --settle 80 --mass-exit 250

200 nodes on 25 machines of 4 cores, with peak traffic as well, at a commit just before dc335be that had its change.
That is before the last work on CPU. **All 904,491 closes confirmed by their deadline**, as did 72,133 other rescues.
But the run failed (`070efa2:results/scale/200-exit.txt`): two packages were late, and the tips had not settled at its end.
It also left 5.3% of the acknowledged ordinary traffic undelivered: 491,803 transactions were in no block and at no builder.

| | Count | p50 | p99 | Slowest | Over 10 s |
|---|--:|--:|--:|--:|--:|
| Closes, by courier | 794,603 | 0.15 | 0.34 | 1.7 | 0 |
| Closes, by gossip alone | 109,888 | 0.21 | 1.85 | 10.3 | **1** |
| Ordinary payments, a sample | 15,578 | 0.71 | 3.60 | 10.1 | **1** |

The 4,010 tx/s that were offered are a third more than the blocks hold, and 3,162 were accepted. Relays' pools were
full for most of the hour. A relay spent 59 µs and 2.3 bytes a byte, and at most 603 MiB. Clocks were within 64 ms.
**The cost grew all hour**, because [evicted packages come back after every block](../many-machines.md#an-hour-of-exits),
and both late ones were in the last minute. When the traffic stopped that backlog was mined, and most relays were still a
block or more behind when their hosts' records ended, up to a minute later.

## Earlier runs

These lasted 180 s, so pools never filled. They had 40 builders, the default tick, and `job_niceness=10`, and
timed rescues only by courier. Both calm ones were launched a few seconds late.

| Run | Machines | Nodes on each | tx/s accepted | p50 | p99 | Max | Over 10 s | Relay, µs/tx | Bytes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 400, calm | 10 | 40 | 3,455 | 0.18 | 0.47 | 1.5 | 0 of 4,530 | | |
| 2,000, calm | 45 | 44–46 | 3,326 | 0.16 | 0.36 | 2.1 | 0 of 4,389 | | |
| 400, storm | 16 | 24–26 | 3,877 | 0.16 | 0.30 | 1.6 | 0 of 49,134 | 26.4 | 1.39 |
| 2,000, storm | 45 | 44–46 | 3,914 | 0.18 | 0.96 | 5.4 | 0 of 49,215 | 26.8 | 1.52 |

Their figures are better than the later ones. They were shorter, less crowded and on other machines, and we did not
run the two versions side by side.

## The runs that went badly

The first three came before the fixes in [one entry of the journal](../many-machines.md), and the last two
before those in [another](../short-of-cpu.md), which also lists seven shorter trials.

| Run | Machines | p50 | p99 | Max | Over 10 s |
|---|--:|--:|--:|--:|--:|
| 94 nodes, 2 builders, calm, 300 s | 2 | 0.12 | 2.9 | 12.0 | 3 of 7,576 |
| 400, calm | 10 | 0.18 | 5.6 | 14.1 | 45 of 4,593 |
| The same, with `job_niceness=10` | 10 | 0.18 | 4.5 | 9.0 | 0 of 4,593 |
| 356, calm, 300 s, by gossip | 8 | 0.97 | 3.9 | 8.8 | 1 of 7,555 |
| 356, storm, 300 s, by gossip | 8 | 2.42 | 8.2 | 22.6 | 44 of 82,149 |

In the first two, a fault in the observer made some packages look later than they were. It explains
the 3. Going by first sightings alone, 35 of the 45 were really late. A first attempt at the hour-long
exit, on machines that were too small, was stopped after eleven minutes.

## Not run

- 12,000 nodes with cores to spare, or for longer than eight minutes.
- Real delays between sites, at more than 220 nodes.
