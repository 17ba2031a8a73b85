# cut-off-node-hears-of-no-ending

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_node_that_is_cut_off_from_its_gateway_hears_of_an_abandonment_through_a_builder`, `a_ladder_that_has_ended_at_another_node_waits_for_its_gateway_and_only_once`, `a_replacement_that_anybody_could_have_made_is_not_outbid_by_the_ladder_that_it_ends`, `word_of_an_ending_reaches_a_node_whose_links_were_down_and_that_missed_a_repeat`, `word_of_an_ending_does_not_keep_a_ladder_from_its_deadline`, `word_of_an_ending_does_not_hold_a_later_submission_of_the_same_ladder`, `only_a_copy_of_the_same_submission_or_a_later_one_can_hold_a_ladder_behind_a_gateway`, `strangers_cannot_flood_a_courier_with_endings_through_a_builder`

This is a part of [cut-off-node-climbs-ended-ladders](cut-off-node-climbs-ended-ladders.md), which stays open.

## How it showed

A wallet abandoned a ladder while its gateway could not reach one node. That node climbed a rung with each block, although it and the others all had links to the same builders.

## Cause

Only the gateway carried news of an ending.

## Fix

A node behind a gateway [tells the builders](../../crates/node/src/saved/ladder/endings.rs) of each ladder that ends, and names the rung that it showed. A builder passes the word to
[the other nodes behind that gateway](word-of-an-ending-goes-astray.md). They hold the ladder as after a pause: until their gateway has compared them, or the deadline is near. Nothing is ended on that word. A builder does not keep it, so the
node repeats it, ever more seldom, until the chain settles the ladder.

The word is a hash of the top rung with its signature, and of the writer and tick of the submission. A hash of an unshown rung alone was rejected. A builder can guess a rung that has no
signature, has every rung once the top is shown, and could replay the word when the ladder is submitted again. A writer is 63 random bits that no peer sees, and a later submission has a higher tick or another writer.
One submission is held only once, so a builder cannot repeat a word that the gateway has answered.

A table of endings at each builder was rejected too. Strangers could fill it, and every check would have to look in it.

## Cost

Two new courier messages. Behind a gateway, each ended ladder costs each builder a message of about 100 bytes at once, five in the next 16 s, and then one every 16 s until it is settled. A node sends 20 a second at most, and queues 4,096.
Builders learn that a rung's ladder has ended, and the gateway's time of its submission.

Callers that give only a stamp have no secret, so their ladders get no word.
