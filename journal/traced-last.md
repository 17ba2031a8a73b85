# Five things that had been noticed and left

## Undelivered transactions at 12,000 nodes were on islands

Three of five simulated runs (`070efa2:results/closing/406b07f/one-honest-peer.txt`) of `one-honest-relay --courier off` left 1 to 12 transactions undelivered. That scenario does not repair its graph.
We built 406b07f again with a probe that lists the nodes which no honest link joins to a builder. The graph is drawn before the traffic starts, so that takes 20 s and 1.4 GB for each seed.

    ferro sim one-honest-relay --nodes 12000 --seconds 14 --tx-per-s 179 --courier off --seed S

| Seed | Nodes on islands | Undelivered | Of those, traced | From an island |
|--:|--:|--:|--:|--:|
| 12 | 255 | 12 | 12 | 12 |
| 13 | 41 | 1 | 1 | 1 |
| 15 | 41 | 2 | 1 | 1 |
| 11, 14 | 36, 116 | 0 | | |

Seed 12 was run to its end, with the same digest as before. Its four lost rescues were not traced, since the run needs 31 GB. At 1,000 nodes, five seeds of six had no island and lost nothing.
The sixth lost nine transactions and four rescues, all from islands (raw output: `070efa2:results/known-failures/islands.txt`). So this is no bug: nothing leaves an island without a courier.
We did not give the check an excuse.

## One `too-large-cluster` was right

In a run (`070efa2:results/closing/406b07f/crowded-48-tick200.txt`) whose relays were blocks behind, one of 2.1 million transactions was refused so, and the benchmark called that wrong. Its wallets spend a coin
as soon as a *builder* has it in a block. A relay that lacks the block must count the coin's ancestors, and two large packages in a row are over 64.

That run cannot be replayed. So we fed the workload to a real pool that saw no block, while the wallets saw each payment confirm at once. In 60 seeds and 12.6 million transactions that gave
two such refusals, both for a coin that the wallet took as confirmed. The benchmark's ledger now counts the ancestors itself, on the last tip that the refusing node had shown, and
the refusal is wrong unless they are over the limits (5cc5ae6). We left the workload alone, so that it still sends what earlier runs sent.

## Orphans still cross twice after a tie

In the test of a tie, 2,488 of 3,000 orphans are fetched again, because a peer's share of the orphanage holds 512. We gave a chosen peer eight shares while its branch is on its way (e5f02f3),
and then none was. But a real heal has few such orphans, and it gained nothing there. **We took it out again** (eb7b753), and the test stays looser than it once was.

    ferro sim splits --nodes 12 --builders 3 --tx-per-s 3000 --seconds 80 --seed S

| Simulated (`070efa2:results/known-failures/heals.txt`) | Seed 6 | Seed 22 | Seed 7 | Seed 19 |
|---|--:|--:|--:|--:|
| The slowest package, s | 6.6 | 6.3 | 8.3 | 9.4 |
| With eight shares | 6.6 | 6.8 | 8.6 | 9.6 |
| Downloads for each transaction | 0.861 | 0.911 | 0.948 | 1.002 |
| With eight shares | 0.855 | 0.901 | 0.975 | 1.003 |

The loss may be chance, but the margin under ten seconds is too thin to spend.

## Two tests showed less than they seemed to

- `early_orphans_that_were_too_many_to_keep_do_not_wait_for_a_sync` had 320 orphans, which all fit. It passed with the mechanism taken out. With 4,500 it fails without it.
- `the_nodes_own_check_goes_before_everything_queued` was as strict after aa7a3ff as before: only its set-up changed. But in both forms the queue never had a turn between the freeing of a
  place and the next job. Now it has. Note that since aa7a3ff the check goes before the queue only, and up to twelve jobs of 1.5 ms may be waiting for the four threads ahead of it.

## The ended ladder that can come back stays

A ladder is ended by a package, and that by a later submission of one of the ladder's own rungs. If the ladder meets only the last of these, [it lives](gateway-check.md#what-it-found).
A node that has the ladder and that rung cannot tell this history from the one without the package, in which §4 says that the ladder must live. So every cure keeps ended packages, or ends records that the specification keeps.

| | Why not |
|---|---|
| A submission of a ladder's rung ends the ladder | A wallet that sends a rung by hand would lose its ladder. That is lost data, and worse. |
| Keep each bump's last victim, idle | A wallet that sends two of the rungs in turn has the same case. |
| Keep the last 64 victims, which is the most rungs | That is complete. But a loop of bumps takes 64 times the disk and the reads, outside the quota, and superseded packages would be listed. |
| The gateway asks for victims to be kept while a node is away | The ladder's call can also just be late, with every node up. |

If the ladder was acknowledged, the case needs a lost disk while another node is away. It also needs a wallet that goes back to a rung of the ladder that it replaced. The most that it can cost is that ladder's top rung.
`abandonpackage` before replacing a ladder rules it out, as the guide says.
