# holding-is-untrue

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `holding_that_was_said_of_a_confirmed_package_is_never_withdrawn`, `receipt_is_withdrawn_when_a_reorganization_drops_the_package`, `receipt_says_holding_for_a_heavier_twin`
- **Tests:** `a_receipt_that_rested_on_an_undone_block_is_withdrawn`, `a_receipt_is_never_for_a_heavier_twin`, `a_builder_does_not_count_itself_for_a_heavier_twin`, `a_confirmed_package_is_not_held_by_a_builder_on_another_branch`, `the_receipt_of_a_builder_that_has_vanished_expires`, `after_a_lapse_only_the_receipts_that_are_renewed_stand`, `a_stranger_with_too_many_watches_does_not_void_the_receipts_of_others`

## How it showed

A status counted builders that had held the package only in a block since undone, that held a far heavier twin, or that were on another branch.

## Cause

A receipt stood until a notice came. The builder watched only what was pooled, only while it had room, and only by txid. For a confirmed package the node counted its links.

## Fix

[The rounds](refusal-is-believed-for-ever.md) renew each receipt, and name each transaction's size. One that is not renewed expires after 12 s. For the parcels beyond a round's reach,
a builder counts the times that it undid a block or dropped a watch, and their receipts stand only while that count does. A heavier twin is swapped out, or else is a refusal.
A confirmed package counts the builders whose tip has its block.

At first all senders shared that count, so any stranger could void a large node's receipts with one check every few seconds. Dropped watches are now counted for each link.
A builder's own node also still counted itself for a heavier twin, and now lists itself as refusing.

## Cost

A receipt can be wrong for one round, or for 12 s if its builder has vanished. A node with over 2,048 parcels loses the receipts of the rest at a reorganization, or while a builder has no room to watch, until their turn.
Builders of revision 0 name no tip, so they do not count for a confirmed package.
