# woken-node-answers-from-its-old-tip

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `woken_builder_answers_and_builds_from_its_old_tip`, `healthy_while_it_knows_that_it_is_behind`, `suspended_builder_asks_its_peers_before_its_next_block`
- **Tests:** `a_woken_node_neither_answers_nor_builds_before_it_has_caught_up`, `a_suspension_that_only_the_wall_clock_shows_is_a_pause`, `a_woken_node_that_reaches_nobody_counts_as_cut_off`, `a_node_does_not_answer_while_it_fetches_a_long_chain`, `a_long_chain_from_a_named_peer_counts_whichever_end_dialled`, `a_woken_node_is_not_cut_off_while_the_blocks_that_it_lacks_are_coming`, `a_node_is_behind_however_long_each_block_of_a_far_chain_takes`

## How it showed

After a pause of 30 blocks a builder gave its old height, accepted a spend of a spent coin, and built on its old tip. After a cut, a node was healthy while 500 blocks behind. A suspended machine noticed nothing.

## Cause

A node that had been ready stayed so. A pause held back only ladders and templates, and was measured on a clock that stops with the machine.

## Fix

A pause on either clock makes the node unready, and it pings its peers. It needs the same evidence as at a start, from peers that have answered since. Reads look for a
pause too. It is also unready once whole blocks of a chain three or more ahead have been arriving for a second. Bare headers never do that, or one builder could stop every node.

Waiting without limit failed: a cut-off relay that stalled for 3 s then refused its wallets for good. So after 10 s, or 2 s if nobody is left to answer, it counts as cut off.

A model review broke both limits with a slow link. A woken node counted as cut off after 10 s although a peer was sending it the blocks, and answered height 2 of 6. And a node whose blocks came over 6 s apart
was never behind, however many it lacked. Now both last for as long as checked pieces of those blocks keep coming.

## Cost

A builder that trickles a block can so keep such a node unready for 30 s more. A stall of a second delays calls by a round trip. They wait 3 s at most, and then get -28. A starved relay that is three blocks behind refuses its wallets, though [not in a rush of blocks](rush-of-blocks-refuses-wallets.md). What remains is [cut-off-node-answers-from-its-old-tip](cut-off-node-answers-from-its-old-tip.md).
