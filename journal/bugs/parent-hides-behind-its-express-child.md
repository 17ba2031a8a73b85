# parent-hides-behind-its-express-child

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the simulator's fault runs
- **Cases:** none
- **Tests:** `a_relay_that_only_carried_a_package_is_offered_the_parent_that_it_has_room_for`, `a_healed_network_agrees_at_the_full_rate`

## How it showed

At 1038d5b, `ferro sim faults --nodes 16 --tx-per-s 3000 --seed 340001` ended with two builders that disagreed. One lacked a payment of 15.4 sat/vB which the other had held for 31 s, although its floor was 15.2.

## Cause

The payment was a parent in a package of three, whose other chunk paid 4.3 sat/vB. That came by express just after a block, when the first builder's floor stood at 13.5. So it refused all three, and carried
them on to the second, whose floor was still low. The second took the sender of a package to hold all of it, and so offered the parent to everyone else. Nobody else had room for it, and a routine
pool sync does not reach the bottom of a pool in that time.

The intake tries no part of a package that is under the floor, since every part of a chunk pays less than the whole. But express sends ancestors from other chunks too.

The same could happen the other way round, which a test confirmed. A node that pushed a package took the receiver to hold all of it, although the receiver's floor might just have passed the child.

## Fix

A package that goes by express tells either end only about its last transaction's chunk. Its other chunks are offered on that link like anything else.
At first that held only for a push. A package that was offered by express, and fetched before the next tick, still hid its parent.

Trying each part at the receiver was not built: a pushed chain of 64 would be judged 63 more times, at the cost of its honest forwarder.

## Cost

One more offer on each link of the route, for a parent that pays more than its child. On a link with eager relay, that parent is sent twice. A parent that its child pays for costs nothing more.
