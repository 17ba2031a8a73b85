# damaged-coins-cost-every-block

- **State:** open
- **Rank:** 3
- **Kind:** lost data, wrong answer
- **Cases:** none
- **Tests:** `a_damaged_index_costs_no_block`

## Known issue

A node that finds its coins damaged deletes its blocks too, and fetches them again. If no other node has them, they are lost although they were intact, and a builder with nobody to ask then answers from height 0. Have at least two nodes keep every block.

## Cause

A block's outputs are kept only in the ledger of coins, so the store treats the two as one. That is needless where only the index is damaged, or only some pages of the ledger.

## Tried

Nothing was built, and a cure looks possible. A block that is connected again gets new records at the ledger's end, and its file goes on pointing to the old ones. So a store that has pruned nothing could keep its log, ledger and blocks, drop its index, and put its tip at genesis.
The node would then connect its own blocks, and fetch those that it cannot read. The ledger would double, and lost blocks would have to be fetched as fast as new ones.
A node that has given up or set aside its chain also knows that genesis is not the tip, and could answer -28 until it has a peer's word or an operator's.
