# gateway-batch-runs-out-of-order

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_batch_keeps_its_order_behind_calls_that_its_gateway_has_not_heard_of`

## How it showed

A gateway had been restarted over a minute before. A batch bumped a package of its earlier run, and then sent a cheaper conflict. The bump got -20 and the conflict succeeded.
In a longer batch, a child that came before its parent succeeded, and bumps said that they had replaced nothing.

## Cause

The nodes answered -40 to the first call, and ran those behind it. The gateway then sent them all again, so the first ran on top of the others, and the client was told of their repeats.
It also ended the round at the first -40, and so repeated earlier calls that had been refused or that it had not waited for.

## Fix

A node runs nothing behind a writer's call that gets -40. A call that had been written early is deleted again. The gateway waits for the nodes' answers to a batch, lets all before the first -40 stand, and sends the rest again.

A child that [waited for a repair](gateway-gives-up-just-before-a-repair.md) was also sent again after the calls behind it. Now it gets -28 if any of those may have been saved.

The limit of eight rounds now counts for each call. Few are needed: the halted calls are still shown what they have not seen, and a call that is shown a writer names the last tick that the gateway has heard of it.

## Cost

A batch that must be sent again waits up to `patience_ms` for a silent node. Nodes of earlier versions go on running such a batch out of order, until they are upgraded. Callers that give only `Ferro-Stamp` see no change. [A corner](batch-is-run-twice-behind-an-unseen-package.md) is left.
