# unseen-bystander-raises-a-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the property of ladders that meet
- **Cases:** none
- **Tests:** `bystanders_that_never_reach_the_node_start_no_fight`, `a_bystander_that_never_reaches_the_node_starts_no_fight`, `a_bystander_that_reaches_the_builder_first_starts_no_fight`, `ladders_that_meet_pay_what_they_must_and_in_time`

## How it showed

A builder refuses a waiting ladder, and names the other ladder's rung and a txid that the node does not know. The ladder outbids both. It is what [bystander-makes-ladders-fight](bystander-makes-ladders-fight.md) left.

## Cause

That txid may be a theft or a pin, which must be outbid, or a bystander. A refusal did not say which.

## Fix

A builder now [says](../advice.md) which conflicts double-spend the package, and which have children among the others. The property's excuse for this bug is gone.

Waiting 5 s for gossip was tried first. But gossip can take longer, and after a reorganization a builder may hold a sibling that no other pool will take. That wait remains for conflicts that the advice does not clear.

## Cost

A refusal is about ten bytes longer. A builder of 5c6418f6 gives no advice, so its refusals can still raise a ladder in this way.
