# new-disk-climbs-a-stale-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_member_that_may_have_missed_an_ending_outbids_nothing_until_it_has_a_leader`, `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`, `a_ladder_that_is_restored_to_an_emptied_node_climbs`

## How it showed

One node was down while a ladder was replaced. It came back as another got a new disk. The new one was refilled from it first, and outbid the wallet's 5,000 sat with a rung of 900,000. Once the stale node climbed too.

## Cause

A node held back only the ladders that it had at its start, and only if its disk remembered a gateway. A gateway that had just started could also release two nodes that it had compared, before the third had answered at all.

## Fix

A gateway announces a refill, by `setrefilled` with `done` false. That raises a doubt about every ladder that is imported until a later comparison answers it. A gateway releases a node once that is [sound](pool-is-read-from-restarted-nodes.md), or has waited two minutes to be. At first it waited only a second, at its own start, and a black-box check of the fix started the third node four seconds late.

At first every import behind a gateway was a doubt. An older test showed that a ladder which was restored while the gateway was off then never climbed. And a black-box check of the fix found the same at the only node that was up, so a refill is announced only once a source has something to give.

A later black-box check found that a node which had only been paused or cut off was released by the very comparison that showed it to be unsound. Soundness is now tested after that too.

The test at first held back only the sound node's records. If the gateway heard that node first, the refill waited for it and the test never reached its case, so now all its calls are held. It still fails at bce0f29.

## Cost

A refill takes one more comparison before it releases a node, about half a second. If the gateway dies in between, the copies wait until their deadlines are near, while their sources climb. While one node is down and the others have restarted together, each doubt holds a ladder for two minutes, unless its deadline is near. [After that it climbs](cut-off-node-climbs-ended-ladders.md), since that node may be gone for good. A restart [begins the wait anew](restart-shortens-a-ladders-hold.md). `setrefilled` has a second parameter, and older nodes are not protected.
