# damaged-chain-acknowledges

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `blocks_acknowledged_after_damage_are_lost`
- **Tests:** `a_builder_gives_up_a_branch_that_nobody_can_follow_for_want_of_its_lost_block`, `a_lost_block_that_the_peers_have_built_on_costs_no_chain_although_none_can_send_it`, `a_damaged_or_missing_block_costs_only_that_block`, `no_commit_succeeds_once_the_coins_are_known_to_be_damaged`, `a_block_that_the_disk_has_lost_is_fetched_again`, `a_lost_block_that_the_peers_have_pruned_comes_from_a_builder`

## How it showed

A stranger asked a builder for a block with one flipped bit. The builder kept `/health` at 200 and acknowledged 30 more blocks. After a clean restart it had no chain at all.

## Cause

Any damage unlinked the chain's log, so that the next start would begin again. The writer kept the unlinked file open, and its commits went on succeeding.

## Fix

Damage in a block now costs that block. Every reader notes it (`state/mending.rs`), `/health` says so, a peer is asked for the block, and a commit stores it again, whole. A block's file that is missing at a start is treated in the same way.

Damage in the coins [costs the coins](damaged-coins-cost-every-block.md). No commit succeeds after it, and the node stops at once, whichever thread met it. Each commit opens the log by its name.

That fix first made a worse bug. A builder that had made blocks while it was cut off, and then lost one of them, stayed on that branch for ever, and
nobody could follow it. Three of about 70 short fault runs ended with the network split. Now such a node gives up its chain, but
[only if others can give it another](lost-block-costs-the-only-chain.md).

The store's tests of damage, and its fuzz target, used to demand a start-over. They now give the store each block that it says is lost, and then demand every answer.

## Cost

A node whose damaged block no peer has stays `degraded`.
