# batch-is-run-twice-behind-an-unseen-package

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the fix for gateway-batch-runs-out-of-order
- **Cases:** none
- **Tests:** `a_batch_keeps_its_order_behind_calls_that_its_gateway_has_not_heard_of`, `a_call_whose_reply_is_lost_takes_effect_once`

## Conditions

**Through a gateway, a node can judge a call after a later one of its batch.** That takes a node which gets the batch later than gossip from another, or a call that bumps or repeats a package which is not yet on every node. A call that should be refused can then succeed, and a package that the same batch bumps can get error -20. In a batch's first second, that is prevented for a double spend and for a child that comes before its parent. It is not for calls that bear on each other only through the pool. Send calls whose order matters one at a time.

## Cause

A node [runs nothing behind a call that it answers with -40](gateway-batch-runs-out-of-order.md). But one that lacks the package has no cause for that, and runs them all. The gateway then sends them again on top of that.

The attempts showed a second way, which needs no repeat. A quick node runs the batch and relays its transactions. A slow one has those in its pool when the batch comes, and one node that accepts is enough.

## Tried

Four cures were built. Each was given batches through two nodes, with one that overruled the first call or one that was 1.5 s late.

| Cure | Behind an overruled call | With a late node | What else it did |
|---|---|---|---|
| None | 4 of 5 wrong | 3 of 3 wrong | |
| Repeat only what no node may have saved | 4 wrong | 3 wrong | Of two bumps, the first was repeated after the second. Both got -20, and both stayed open. |
| Repeat only what no node has judged, and the overruled call; copy the rest | 2 wrong | 3 wrong | The same. |
| Send each call alone | none wrong | none wrong | 256 unrelated payments took 1.0 s in place of 0.04 s. Each call waits for a node that hangs, and holds up the rescues behind it. |
| Cut the batch where its calls are related | 1 wrong | 1 wrong | Kept. |

The gateway now cuts a batch before a submission that double-spends an earlier one or brings its parent, and after 1 MiB. Each part is sent once the last has been answered.
It cannot see what the pool links: a later call may evict an earlier one's rival through another coin.

With one of two nodes hung, eight bumps and a payment took 24 s in place of 3 s. That would be 13 minutes for 256, and a late rescue is worse than this bug. It rules out sending each call alone.
So cutting stops after five times `patience_ms`, and that batch takes 6 s.

`a_batch_keeps_its_order_when_only_one_node_overrules_its_first_call` and `a_batch_keeps_its_order_when_gossip_overtakes_it_on_the_way_to_one_node` fail without the cuts,
and `the_rest_of_a_batch_goes_at_once_when_a_node_has_held_up_its_first_part` without their limit.

## Cost

Related calls share no sync. With nodes 50 ms away, 32 bumps of one payment take 1.1 s in place of 0.15 s. A call behind a cut waits for the part before it, which is 3 s while a needed node hangs. A refused part waits 0.2 s for any node that has just hung, so a black-box check's rescue behind six refused bumps took 1.0 s in place of 0.01 s. A batch of unrelated calls takes as long as before.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
One judge keeps the order, and runs nothing behind a call that must be sent again: `a_batch_keeps_its_order_behind_calls_that_its_gateway_has_not_heard_of`, `a_call_whose_reply_is_lost_takes_effect_once`.
