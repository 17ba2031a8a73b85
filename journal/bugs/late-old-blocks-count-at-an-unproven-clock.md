# late-old-blocks-count-at-an-unproven-clock

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `old_blocks_cost_nothing_at_a_node_that_has_seen_no_fresh_one`, `a_wrong_clock_at_the_relay_or_at_a_builder_changes_no_climb`, `one_builders_clock_does_not_date_anothers_blocks`, `a_ladder_climbs_again_after_its_nodes_clock_is_set_back`, `what_a_builders_clock_once_said_is_forgotten_when_it_cannot_be_asked_again`, `a_peer_that_does_not_tell_the_time_does_not_keep_up_an_earlier_peers_lie`

## How it showed

A node that had seen no block arrive on time took a ladder, and got older blocks in two lots, a minute apart. It paid a rung for each of the second lot. Blocks from a builder whose clock was ahead counted in the same way.

## Cause

Old blocks that come late look just like new ones under a fast clock. The node tried to tell which from the blocks alone, and after 30 s took them for new.

## Fix

It asks. An answer bounds the other clock between the question and the reply, and the estimate moves only as far as that proves it wrong.
A builder's answer dates only that builder's blocks, so its lie gains no more than making the block later would. For a builder that has not answered, the node goes by its own clock,
unless every peer that it dialled says otherwise. The proving of clocks and the lapse after 30 s are gone.

A model review found two ways in which an answer outlived its truth, so that no block raised a ladder for an hour. A builder's was kept for good after its link had gone, although its clock had been put right.
And a peer that never answers took over the estimate of those before it, so one lie at a start stayed. Each round of questions now forgets the builders that cannot be asked, and takes silence for agreement with the node's own clock.

Counting only blocks above the heights at which builders acknowledged the rung was considered. It needs no clock, but a node that is down, cut off or without a courier has no
such receipt, and still owes a rung for each block.

## Cost

Two new messages, in revision 2 of the wire: once for each link to a builder or a dialled peer, and every 30 s while a ladder can climb.
A node with a fast clock, among peers too old to answer, now skips the climbs of as long as its clock is fast, where it used to skip 30 s.
[What cannot be checked](ladder-misdates-a-block-it-cannot-check.md) remains.

## Since then

Dates and the asking of clocks are gone. [Heartbeats](../heartbeats.md#ladders) keep this fixed, and its tests now make their new blocks once the builder could have the rung.
