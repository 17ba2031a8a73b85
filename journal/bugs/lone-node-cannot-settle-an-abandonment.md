# lone-node-cannot-settle-an-abandonment

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `abandonment_can_settle_a_merge_at_a_lone_node`
- **Tests:** `no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted`, `abandonment_can_settle_a_merge_at_a_lone_node`

## How it showed

A ladder is saved at a node with a fast clock. The wallet moves to another lone node, saves it there and abandons it, which is acknowledged. The merge is refused, names the ladder, and says "first end what is revoked or abandoned". The wallet's second `abandonpackage` gets -5 and saves nothing. `--merge --settled` then revives the ladder, which pays its top rung of 1,024,000 sat. An abandoned armed record comes back in the same way. Through a group's gateway the same steps are right. It breaks the promises on ended records and restores.

## Cause

A lone node writes no abandonment for a txid without a live record, so no call could outrank the backup's.

## Fix

In [a dispute](../merges.md) the node's word stands, so the ladder arrives abandoned and nothing need be repeated. An abandoned *justice* does come back, and is listed: its wallet may be offline, and it can cost only its fee. The wallet can then end it, since it is live.

## Cost

Some merges under right clocks now list a dispute, or keep a justice that had been disarmed. Each merge into a node with records reads both stores' calls first.
