# cut-off-node-outbids-its-wallet

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_member_that_may_have_missed_an_ending_outbids_nothing_until_it_has_a_leader`, `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

## How it showed

Two nodes acknowledged a payment of 9,000 sat that replaced a ladder. The third was running, but the call did not reach it, or only after gossip had.
It took the payment for a rival, and outbid it with a rung of 20,000 sat.

## Cause

A node doubted its ladders only after [a start or a pause](returning-node-climbs-ended-ladders.md). It did not look at who had signed a rival.

## Fix

A rival that double-spends every rung, spends a key's coin of one of them, and brings in no other confirmed coin, is the wallet's own. If a node behind a gateway has no record of such a
rival, it holds that ladder as after a pause: until the gateway has compared it with the others, or the deadline is near.
No stranger can make such a rival. A script, an anchor, a parent's input and a signature that does not cover the whole transaction all count for nothing.
At first the coin had to be in every rung, which missed the replacement of a ladder whose rungs are paid from different coins.

A builder often names the rival before gossip brings it, and gives only its txid. The ladder waits for that for up to two seconds, and only once in a block, so a
liar or a row of pins delays it no more than that.

Climbing only while a gateway is heard was rejected. It would leave every ladder on its rung whenever the wallet's machine is off, and would still lose the race with a late call.

## Cost

Only behind a gateway. A rival of the wallet's own that has not ended the ladder is outbid about a second later, or at the deadline if no gateway runs. That goes for the rival of anybody who has co-signed a rung with a key's coin, too. The first pin of
each block that only builders hold is outbid about a second later, and at most two and a half. [A corner](cut-off-node-climbs-ended-ladders.md) is left.
