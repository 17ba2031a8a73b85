# unseen-package-stays-open

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_bump_ends_a_package_whose_gateway_and_leader_have_died`, `a_submission_that_arrives_after_its_abandonment_stays_ended`

## Conditions

A package or ladder can stay open beside its bump or abandonment, and so be offered again or climb, if no word of its submission reached the node or gateway that took the later call in time. That takes a copy brought from a node or backup that no gateway had linked to it, two direct calls to different nodes within 0.2 s, or a submission whose gateway and nodes all died or were cut off before they had told one that kept running. Word is also lost if all who had it are killed within a second or lose their disks, or once 128 other runs of gateways or nodes have made calls while its node is down. One bump through a gateway ends the open packages of at most 255 other runs, however often it is sent: for more, send it to each node itself. Run a gateway beside each node, and restore a backup before you bump; afterwards, repeat the bump or the abandonment.

## Cause

A call [ends only what it has seen](clock-ends-an-acknowledged-package.md) or [heard of](bump-misses-a-package-in-doubt.md). News takes time, needs a path, and reaches the disk up to a second later.

## Tried

The argument leaves out news that had arrived and was forgotten. Nodes now [write it down, and calls name up to 128 writers](hearsay-is-forgotten.md). That narrows both gaps, and closes neither.
News that is not on a disk yet is as good as not sent, and a rescue must not wait for that. A record's size needs some bound.

News goes only through gateways, so a node that is cut off from the wallet's has had no way to tell the others. [A gateway beside each node](cut-off-node-climbs-ended-ladders.md#tried) gives it one, for its ticks and its records alike.
Sending ticks through the builders as well was not built. It would be one more route that can be down, and would cost every builder a message for each call.

`ferro faults --gateway` reports this bug on a line of its own, among the expected failures. That line was taken out, and put back when [seed 9108](../runs/gateway.md#with-strict-reads-of-the-pool) showed the bug.

Two cures for the bound of 255 runs were built. A node held 300 or 600 packages, each of another writer, and one bump through a gateway beat them all. As it is, 45 or 345 stay open.

- The gateway made the bump again, as it [does an abandonment](abandonment-misses-a-package-after-many-restarts.md). As many stayed open, and the bump got -20 after eight rounds. The node shows each repeat the packages that it has already ended, and those fill it.
- The node also left those out. Then none stayed open there, even after a restart. But each repeat takes the place of the bump's record, and names other writers. A second node that had the packages and was given that record kept 109 or 409 open, which is more than before.

Neither was kept. The same bump sent to the node itself ended them all there, and so did an abandonment of their parent through the gateway.

## Why no fix was possible without a log

Let P be on node A, and its bump Q on the others, with no message from A's side to Q's before Q is answered. Either P came first, and should end. Or Q came first, and then the wallet
sent P again and had it acknowledged by A, which had heard nothing of Q: P must live. That acknowledgement was a direct one, or its second copy was on a disk that has since been swapped.
Every process has had the same messages in both histories, and with one clock set wrong it has read the same times. So any rule that ends P in the first loses it in the second.

Q could wait for word from everybody. But a node that is dead looks like one that is slow, and a rescue must not wait for either. Any bound on the wait leaves the same two histories.
Keeping P costs at most the fees that its wallet signed for, and losing it can cost the channel. So P is kept.

The bound on writers is not covered by that, and the attempts above failed. A node that missed the bump has only its record to go by. For each writer, that must say whether its package came before the bump or after.
So a record of any bounded size fails at some number of writers. The released format has room for 256.

No further route helps. Each takes time and can be cut, and a backup that lay in a drawer has none.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
A bump ends every acknowledged package that it beats, and a late copy of an ended call is void: `a_bump_ends_a_package_whose_gateway_and_leader_have_died`, `a_submission_that_arrives_after_its_abandonment_stays_ended`. A bump that got -20 must be sent again.
