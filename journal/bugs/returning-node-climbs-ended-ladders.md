# returning-node-climbs-ended-ladders

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_member_that_may_have_missed_an_ending_outbids_nothing_until_it_has_a_leader`, `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`, `a_ladder_climbs_once_for_the_whole_group_and_goes_on_without_a_gateway_or_its_first_leader`

## How it showed

A ladder was replaced by a payment of 9,000 sat while one node was down or paused. That node came back, took the payment for a rival, and
outbid it with a dearer rung before its gateway could tell it.

## Cause

A node did not know that it was behind a gateway, and so had no reason to doubt its own records.

## Fix

A gateway calls `setrefilled` once it has compared a node with enough others, and the node remembers in the file `gateway` that it has one.
After a start or a pause, such a node keeps its old ladders on their rungs until it has that call again. The call names the run and the pause
that it is about, so a late one releases nothing. A setting would have done too, but only for operators who knew to set it.

A ladder within two blocks of its deadline does not wait. Holding even those for five seconds was tried, and undone: the outside check found them
below their top rungs at a node that was answering. The node still offers the rung that it showed before, which is public already.

A node that keeps running, and that its gateway cannot reach, is [another bug](cut-off-node-outbids-its-wallet.md). So is one that [returns near the deadline](cut-off-node-climbs-ended-ladders.md).

## Cost

After a start or a pause a node's ladders climb about a second later, or as much later as its refill takes. With no gateway running they wait
until their deadlines are near, and then pay the top rung. So whoever retires a gateway should delete that file. One new method, and a fourth
field in `Ferro-Node`.
