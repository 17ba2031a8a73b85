# hearsay-is-forgotten

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back`, `a_bump_ends_a_package_whose_gateway_and_leader_have_died`

This is a part of [unseen-package-stays-open](unseen-package-stays-open.md), which stays open.

## How it showed

A package was in doubt on one node, which then went down. The others had [heard of its call](bump-misses-a-package-in-doubt.md). Then they and the gateway restarted, or 16 other writers made calls. A later bump did not end it.

## Cause

News of other writers was kept only in memory, and a call named only the latest 16.

## Fix

A node that has had such news writes it to the file `writers`, once a second while it changes and when it is stopped, and reads that at a start. No call waits for the write. A tick that was given
stays given, so an old or lost file can only make a call end less.

A call also names every earlier writer whose records some node may lack, up to 128 in all. A gateway stops once its nodes have been whole for a minute. A node forgets such a writer when its gateways no longer name it.
To raise the limit alone would have put 2 KB in each record whenever a node was down, since each start makes a new writer and nothing would forget the old ones.

## Cost

Behind a gateway, one small synced file a second while calls are being made. Restarts no longer empty the list, so more often a record has 16 other writers, at 17 bytes each: in a gateway's first minute, while a node is down, and for direct calls.
It has up to 128 only after that many starts while some node was never whole.
