# damaged-coins-cost-every-block

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data, wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `lone_builder_with_damaged_coins_keeps_its_chain`, `lone_builder_that_lost_coins_and_a_block_waits_for_its_operator`, `power_cuts_while_the_coins_are_made_again_lose_no_block`
- **Tests:** `a_damaged_index_costs_no_block`, `damage_to_any_file_costs_only_the_blocks_that_it_touches`, `a_salvage_that_is_cut_short_anywhere_loses_nothing`, `a_builders_last_block_outlasts_the_end_of_the_log`, `blocks_whose_place_is_lost_stay_and_say_that_there_was_more`, `a_store_that_is_emptied_remembers_its_height`, `a_lone_builder_makes_its_coins_again_before_it_answers`, `a_lone_builder_that_is_short_of_its_old_tip_waits_for_its_operator`, `a_node_that_lost_its_coins_fetches_the_blocks_that_went_with_them`

## How it showed

A sole builder of nine blocks had its index zeroed. It deleted all nine, which were intact, and answered from height 0.

## Cause

A block's outputs are kept only in the ledger of coins, so the store treated the two as one. And a store that had started over looked like a new one.

## Fix

Damage now leaves an empty file, `damaged`. The next start [salvages](../../crates/store/src/chain/salvage.rs) the store: it keeps the headers, the blocks and the ledger, drops the index, and puts the tip at genesis. The node connects
its own blocks again. One whose first transaction cannot be read counts as never stored, so wide damage is fetched as fast as new blocks. Blocks that a damaged log no longer names are found by their files.
One record in the log makes the salvage count, and until it is whole, every start comes to the same result.

The log also keeps the height that the chain had, until the tip is there again. Below it, to have nobody to ask is no evidence, and a sole builder that lacks its own blocks takes no peer's word. The same holds for a chain that is
set aside, and for a pruned relay that starts over.

Damage to the log's last records looks like a torn write, so the store still goes back to the commit before. But it now keeps the blocks that it had stored without connecting them, as a builder does its own.

The store's tests of damage, and its fuzz target, demanded that nothing be left after damage. They now demand that no coin be left, and that each header and block which is left be as it was committed.
Their blocks did not name their real parents, and now do.

A first version let headers that the salvage had dropped come back from the log's earlier records. The record now says that those do not count.

## Cost

- The ledger doubles for good, and a disk without that room holds the tip back until it gets some or `chain/` is emptied.
- The start reads one transaction of each block, and all of each block that the log does not name. Damage elsewhere in a block is found when it is connected, and a stage of up to 64 blocks is then validated again.
- A node that has lost a block for good answers -28 until its operator acts. After `assumeready` it does so again at each start, until it has passed its old height.
- Some records of the log are five bytes longer. An older program cannot be trusted with a salvaged store.
- A relay that has pruned still deletes its blocks. It cannot make the coins from them, and was told to save room. At first that [took an intact log](lost-log-doubles-a-pruned-ledger.md).
- Blocks that came from a peer in the last few commits are still dropped with a damaged end of the log, as if the power had gone before those commits.
