# Six full blocks undone

## The problem

When six ample blocks were undone, a relay refused hundreds of packages that the workload calls eligible, took 1.3 GiB, and was
over its cap for half a minute. A template took over a second. All figures here are from real processes, built with the `quick`
profile, on 32 cores with a load of 25 to 60. Raw output is in `070efa2:results/reorganizations`.

    ferro bench --nodes 5 --builders 3 --burst-rate 0 --blocks 7 --reorg scheduled          # once each

| 975,000 transactions undone | b0271ac | A held price | And the rest, seeds 1 and 2 |
|---|--:|--:|--:|
| Rescue p99, s | never | 0.15 | 0.17, 0.15 |
| Refused or late, of about 12,400 | 239 | 33 | **0, 0** |
| Ordinary payments, p99, s | never | 0.74 | 8.0, 8.1 |
| The worse relay's peak, MiB | 1,361 | 1,285 | **816, 887** |
| The worst builder's, MiB | 1,334 | 1,345 | 1,198, 1,182 |
| A block, first node to last, at most, s | 13.1 | 14.6 | 16.1, 15.7 |
| Calls refused for a missing input | 8,226 | 7,579 | 17,380, 20,457 |

A last run, a minute longer (`--blocks 8 --seed 3`, 7c15457), had none refused or late of 14,416, a rescue p99 of 0.16 s, and 802 MiB.
The benchmark still ends with FAIL, as it must: the seven empty blocks use up the rescues' deadlines.

## The refusals

**They would not have made the next block.** We sampled every node's prices each second. After the reorganization the next block
cost 22 sat/vB, and the relays' floors rose to 15. The refused rescues paid from about 8 up to that floor. The floor had kept its rule, and
the workload's idea of a safe fee does not know of a backlog. We left the workload alone, since a real wallet would not know either:
it chose its fee a moment earlier, and the builders' pools had room for it.

| Design | Why not, or why |
|---|---|
| Let only part of the pool be refilled, and the rest return as room appears | On paper. A wallet's node revives its own saved payments, which by promise 6 take any room that there is. In this run they alone are more than its pool. |
| Let what has returned give way first, with no rise of the floor | On paper. The same records come straight back, and rule 6 says that the worst goes first. |
| Do not count what has returned against the cap | On paper. A relay would need a builder's memory. |
| **Leave the pool's rules alone, and hold the price at which a wallet's package is saved** | Built. |

A relay already saves and sends what its pool has no room for, if that beats the going price. After a reorganization that overfills
the pool, it now goes on doing so at [the price from before](../crates/node/src/prices/going.rs), for as many blocks as were undone.
The package must still pay the builders' floor. Ladders, estimates and `goingprice` go by the real price, so nobody is told that it
will make the next block.

That cured the rescues, and left 33 payments acknowledged and late. A payment that no relay pools can only be pushed, and a link
carries about a hundred pushes a second. So while a price is held, a node [watches its payments as on an island](islands.md), and
sends by courier what has not arrived in 7.5 s. That is the 8 s in the table, and it shows the builders where those payments came from.

## Memory

The six blocks were decoded at once, and all of them entered the pool, which then took half a minute to log them and evict two thirds.

- **The chain keeps no body of an undone block**, only [the older coins that it spent](../crates/chain/src/store/undone.rs) and a table of
  positions. We expected to need its txids too. We do not: whatever the store has at an undone height is undone.
- **Only the best return.** The job [notes each transaction](../crates/pool/src/tip_change/returning.rs) in about 100 bytes, ranks the notes,
  and reads again only what fits the cap and its headroom. The pool's own eviction has the last word. A first idea, keeping the best so far
  in one pass, failed on paper: it drops a cheap parent before its rich child in the next block has been seen.
- **Saved packages** read the blocks in slices from the disk, and a revived record shares its transactions with the pool.

It costs up to three more readings of the blocks, and the tip moves about 3 s later than it did (e160449 took 33 s). A relay's floor reaches its
new height ten seconds sooner, so more children of evicted payments are refused within the run. A pooled child of a transaction that
does not return leaves with it, however much it pays; the builders keep both, and so does the wallet's node.

**The goal of 800 MiB is missed by up to 11% on the busier relay.** It holds half a million saved payments beside its full pool. A builder
takes everything back, and its 1.15 million transactions are 820 MiB. The worst one also checks the benchmark's templates.

## Templates

A full template is 136 MB of JSON. It was written into one buffer by `serde`, which looked at every hex digit for something to escape.
Now its length is worked out first, and [three workers write it](../crates/daemon/src/rpc/json/template.rs) a megabyte at a time while it is sent.

| By `curl`, two programs at once | Seconds | Memory that it adds, MiB |
|---|--:|--:|
| b0271ac | 0.37 to 0.62 | 180 |
| Written while it is sent | 0.21 to 0.25 | 30 |
| That again, at a higher load | 0.25 to 0.34 | 16 |
| And parents found in one pass, beside the commitment | 0.11 to 0.29 | 5 |

Through the reorganization itself, `curl` took 0.17 s at the median and **0.40 s** at most, against a goal of 0.25. The builder's switch to
a million more transactions is one turn of 130 ms. The benchmark's own figure is **1.0 to 1.2 s**, because its client parses the reply twice
before it stops the clock, while it checks the one before. We did not change that client.

With 23,000 returning, in

    ferro bench --nodes 6 --builders 4 --burst-rate 0 --scarce --blocks 1 --reorg rushed --attack bumps

the slowest template took 57 ms at b0271ac under a load of 21, and **37, 88 and 135 ms** afterwards under loads of 27, 36 and 77 (the first with seed 2). Beside the last of those,
`curl` took 53 ms at most during the reorganization, and no builder's turn took over 9 ms of CPU. So this figure follows the machine's load.
The goal of 50 ms was met in one run of three, and `--hostile` does not time templates.
