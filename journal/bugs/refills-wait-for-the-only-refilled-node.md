# refills-wait-for-the-only-refilled-node

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_record_that_only_a_hung_leader_has_holds_up_no_refill_and_no_later_change`

## How it showed

The disk of a gateway's only refilled node hung, while that node still answered. It had a record that no other had. The other nodes never counted as refilled, so their events were ignored and their old ladders climbed only near the deadline.

## Cause

While any node was refilled, a refill counted only if it came from such a node, which may know of an abandonment that the others lack. A [hung source](hung-source-holds-up-a-refill.md) was passed over, but still counted as one.

## Fix

A source that has given no page in five seconds is asked for a single record. If that takes two more, it counts as hung until the record comes. A slow link passes that test, and is waited for as before.
If every refilled node hangs, a node is refilled once it has all that a quorum holds, counting itself and at least one other. A quorum has every acknowledged change, unless a disk was lost too.

## Cost

If a disk was lost too, the others may climb a ladder that only the hung node knows to have ended, as they would if it were down. Their statuses still say `may_be_stale`, and `/health` still names the hung node.
At first they also [answered reads in its place](restarted-nodes-list-too-little.md).
A slow source is listed once more. A node with no other source goes on waiting.
