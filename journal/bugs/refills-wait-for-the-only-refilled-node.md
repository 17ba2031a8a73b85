# refills-wait-for-the-only-refilled-node

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `nodes_are_refilled_while_the_disk_of_the_only_refilled_one_hangs`

## Known issue

**If the disk of a gateway's only refilled node hangs while that node still answers, the other nodes may never count as refilled.** It takes a record that only that disk has, and meanwhile their events are ignored, reads of the pool do not go to them, and their old ladders climb only near the deadline. The gateway's `/health` names the node that gives no records: stop it, and the others go on.

## Cause

While any node is refilled, a refill counts only if it came from such a node, which may know of an abandonment that the others lack. A [hung source](hung-source-holds-up-a-refill.md) is passed over, but is not taken to be down.

No cure has been built. Taking it to be down would do the same to a source that is only slow, and the others would then climb ladders that it knows to have ended.
