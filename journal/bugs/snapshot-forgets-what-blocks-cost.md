# snapshot-forgets-what-blocks-cost

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_node_that_starts_from_a_snapshot_knows_what_blocks_cost`
- **Tests:** `a_snapshot_tells_what_its_last_blocks_cost_at_most`, `a_snapshot_tells_what_blocks_cost_whose_fees_were_not_claimed`

## How it showed

- **Steps:** Make 60 full blocks at 50 sat/vB. Start a node whose only peer prunes.
- **Expected:** `blockprice` 50 and a conservative estimate of 52, as at a node that read the blocks.
- **Got:** Both are 1 sat/vB, and `/health` is 200 with no warning. It lasts until two more blocks have come. A node that keeps every block said the same after it had fetched the old blocks.

## Cause

Only validation gives a block its prices. `recent_prices` stops at the first block without any (`crates/chain/src/state/mod.rs:332`). `crates/node/src/prices/going.rs:106` and `forecast.rs:91` then take the missing blocks for empty ones, as on a new chain. Lines are those of 5c6418f6.

## Fix

A coinbase cannot be spent for 100 blocks, so a snapshot shows what each of its last blocks took in fees. A block's price is read at 95% of its size limit, and so is at most its fees divided by that size. A layer that is shorter than that shows that its blocks had room. A node that adopts a snapshot gives its last three blocks those prices, in the header records where validation would have put them.

That alone did not pass the case, because `generateblock` leaves fees unclaimed. For such a block the node sums all coins before and after its layer. It shares what is missing equally among the transactions whose fees were not claimed.

Most builders have signed all of that evidence, and the median of three blocks still keeps one builder from setting a price. The digest and the stored format are unchanged.

| Other option | Why not |
|---|---|
| Sign the prices into the snapshot | Builders of two releases would sign no common digest. |
| Ask a peer | One peer's word would set prices. |
| Go by the builders' reports alone | They tell of the backlog, which is empty just after a block. They say 1 sat/vB in the case. |
| Fetch the last blocks | Their fees need the coins that they spent, which the snapshot lacks. |
| Refuse to estimate | `estimatesmartfee` always has an answer. |

## Cost

The prices are a bound, and so are too high where a block's fees are uneven, or it had room and shares its layer. That ends after two more blocks. Meanwhile a full relay that hears no quorum of builders asks that price of what it saves. No ladder climbs by it. A builder that claims only some of its fees makes its own block look cheap. Unclaimed fees give their layer's mean, which misses a recent change.

Adopting reads the last layers once more. At one height in 4, 16, 64 and so on, those cover that many blocks. A block with unclaimed fees has it read the whole snapshot twice more. Neither was timed.
