# Catching up with a block

[A node that is behind](being-behind.md) left `ferro bench --hostile` failing its gate: 8 to 27 timed ordinary transactions took over 10 s.
**It still fails in most runs.** The pools fill again, and no rescue was late. All figures are real, except the count of round trips.

| Three runs of each, on 32 cores | Worst p99: courier | gossip | `sendrawtransaction` | Ordinary late | Switch, s | Builders' pools, % |
|---|--:|--:|--:|--:|--:|--:|
| 263f2c2 (`070efa2:results/hostile/263f2c2.txt`), before | 0.49, 1.60, 0.94 | 1.16, 1.90, 1.18 | 3.16, 3.68, 3.62 | 8, 14, 27 | 3.4 to 3.9 | 92 to 96 |
| 2acd2a4 (`070efa2:results/hostile/2acd2a4.txt`), with the changes below | 4.74, 1.59, 1.96 | 2.69, 2.58, 1.47 | 7.76, 4.84, 2.78 | 78, 31, 13 | 4.6 to 6.0 | 97 to 98 |
| 44a5c3c (`070efa2:results/hostile/44a5c3c.txt`), with later work on couriers and serving | 0.52, 0.82, 0.60 | 1.82, 1.87, 1.55 | 3.20, 3.34, 2.79 | 14, 1, 21 | 3.6 to 4.8 | 97 to 98 |
| 89ff140 (`070efa2:results/hostile/89ff140.txt`), the same without block requests sized by bytes | 0.59, 0.84, 0.45 | 1.33, 2.38, 0.86 | 2.25, 3.55, 1.82 | 10, 9, **0** | 3.1 to 4.2 | 97 to 98 |

Only the last two rows alternated on one machine. Their ranges overlap, except for a relay's mean memory (311 to 358 MiB, against 279 to 290) and the
wait for the host's cores (49 to 78 s, against 9 to 20). We do not know whether the build caused that wait.

## What a starved builder waits for

We confined the attacked builders of a network of twelve to a few busy cores, with a throwaway script on a shared machine. A profile of the main loop was flat.
The flood took about two fifths of it. **Many late transactions were waiting for a block.** Once a neighbour has confirmed a transaction, only the block
can bring it, and a starved builder took 5 to 13 s over one.

- **One thread checked every signature that the pool had not.** Now [up to eight do](../crates/chain/src/state/witnesses.rs) (2eca9df).
- **Four jobs of signatures were out at once**, so the threads stood idle while the main loop waited for a core. Now sixteen are (aa7a3ff).
  With both changes the jammed builder took a block in 6 s, and beside it the old build took 14. That is one pair of runs.
- **A request named 128 transactions, and its answer ends at 48 KiB.** Sizing requests by bytes (6e6cffc) brings 120 heavy transactions in 5 round trips, and it took 63
  (`cargo test -p ferro-relay --lib heavy_transactions_fill`). **In the benchmark it is no better, and probably worse.** We suspect that forty relays then fetch
  and save the rushed blocks at the same moment, on cores that they share. So we took it out again, with its test: it is the loser, and 89ff140 is what ships.
  Three runs each are little, and we chose after seeing them, so the last row probably flatters.

## Filling the pools

During a flood a package moves up for the link that brought it, and a courier's had none. So each builder spent its rate on what its colleagues had offered
to everybody already. Now couriers count as a link, and at a builder other builders do not (63fbdb8). With
`ferro bench --hostile --nodes 14 --builders 8 --only --seconds 1 --rate 100` the builders reach 97%, from 69% (77% at b0271ac).

## What failed, and what is left

- Counting waste twelve times against a share, and not four, left the transactions for each unit of CPU the same. It was taken out (a502683).
- The longest turns are still 25 to 75 ms at the flooded builder and 13 to 31 at a spared one. We did not find the cause.
- During a flood a rank hides the feerate, so a builder that is behind may not take the best payments first. This is from reading the code.
- The test `promises_hold_under_faults_with_ample_blocks` failed once during this work, at a load of about 100, and its findings were not kept.
  Twelve runs of the same command to find the cause did not fail. The cause is unknown.
