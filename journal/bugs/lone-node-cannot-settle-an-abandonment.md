# lone-node-cannot-settle-an-abandonment

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `abandonment_can_settle_a_merge_at_a_lone_node`
- **Tests:** none

## Known issue

At a lone node, `--merge --settled` can revive what its wallet has abandoned twice.

## How it showed

A ladder is saved at a node with a fast clock. The wallet moves to another lone node, saves it there and abandons it, which is acknowledged. The merge is refused, names the ladder, and says "first end what is revoked or abandoned". The wallet's second `abandonpackage` gets -5 and saves nothing. `--merge --settled` then revives the ladder, which pays its top rung of 1,024,000 sat. An abandoned armed record comes back in the same way. Through a group's gateway the same steps are right. It breaks the promises on ended records and restores.

## Cause

saved/src/calls/draft.rs writes no abandonment for a txid that has no live record, so no call can outrank the backup's. Let an abandonment of an ended or unknown txid take a new stamp, as it does for a gateway, at least while a dispute is open. Or have `--settled` mean that the node's calls win on the listed subjects. The cause is read, and the control isolates it. f7429a71 has no `--settled`.

## Left to try

No cure has been built. The idea under Cause is untried.
