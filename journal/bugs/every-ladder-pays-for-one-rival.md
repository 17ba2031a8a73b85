# every-ladder-pays-for-one-rival

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes for ladders
- **Cases:** `one_ladder_pays_for_the_rival_of_a_shared_parent`
- **Tests:** `one_ladder_pays_for_a_rival_of_several`

## How it showed

Three ladders spend three outputs of one parent, and the builder gets a rival of that for 12,000 sat. They pay 90,000 sat in all. The same ladders at the builder pay 36,000. 5c6418f6 has this too.

## Cause

Each ladder is raised by its own refusal, and all those come before the first climb has removed the rival. In a group the leader's pool does the same, since a climb is shown only once it is committed.

## Fix

The node [notes which rivals a rung is about to replace](../one-rule-for-ladders.md). For 3 s no other ladder climbs for those, whether its own pool or a builder names them. A builder offers a hint when the rival goes, and the others then get in on their old rungs.

## Cost

If the first climb does not remove the rival, the next ladder is up to 3 s late. Blocks and deadlines do not wait.
