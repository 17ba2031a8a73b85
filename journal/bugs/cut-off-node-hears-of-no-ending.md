# cut-off-node-hears-of-no-ending

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_member_that_may_have_missed_an_ending_outbids_nothing_until_it_has_a_leader`, `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`, `without_a_leader_an_uncommitted_ladder_climbs_only_for_its_deadline`

This is a part of [cut-off-node-climbs-ended-ladders](cut-off-node-climbs-ended-ladders.md), which stays open.

## How it showed

A wallet abandoned a ladder while its gateway could not reach one node. That node climbed a rung with each block, although it and the others all had links to the same builders.

## Cause

Only the gateway carried news of an ending.

## Fix

A node behind a gateway tells the builders of each ladder that ends, and names the rung that it showed. A builder passes the word to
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
