# A ladder waits behind its own node's ladders

## The problem

A ladder passed every refused rung, without asking who was in its way. So two ladders of one node bid each other to their tops. In an empty pool, 70 justices of one cheat paid 141,000,000 sat where 70,000 would do, and two of version 3 paid 4,096,000 for 2,000. The one-node model had seen such chains, and took them for right.

## The options

- **Let one supersede the other.** Not tried. Justices share no coin, and all must confirm.
- **Wait behind any saved record.** Not tried. A plain payment could then take a justice's fee coin.
- **Wait behind another ladder that pays for the next block.** Chosen, in `crates/saved/src/ladder/fellows.rs`. It changes no format.

## The details

- Every other conflict must be a bystander that would only make room. At first any third conflict was outbid, and [one small payment started the fight again](bugs/bystander-makes-ladders-fight.md). A pin on the other's rung is still outbid.
- The other ladder's ancestor counts as its own, unless that double-spends what this wallet submitted. A thief could pay the wallet an output, and hope that it becomes a fee coin.
- A first call that double-spends another ladder outbids it once, as a bump should. A repeat, or a ladder that meets another only by version 3 or in a full cluster, is saved as `waiting`. Otherwise each call would cost a rung more than the last.
- Blocks raise the ladder that is ahead. They cost the waiting one nothing, unless the other is on its top or the builders hold the waiting one. The deadline always raises it.
- A leader counts the ladders that it has pooled and not yet committed, and logs no climb past a rung on which it finds a ladder waiting.

## What is left

Different ladders on separate nodes still outbid each other. A ladder that meets the rung of a record which its node has yet to fire can climb over it once.

A justice also waits behind another wallet's ladder on the same node, even one that spends its coin. That is no bug. A node cannot tell its wallets apart, and such a ladder looks just like the same justice signed again. Any of them could simply abandon the justice, so [the manual](../docs/security.md) gives wallets that distrust each other a node each.
