# batch-is-not-in-order

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `a_batch_does_not_pair_a_parent_that_waits_for_its_own_parent`, `a_batch_refuses_a_coin_that_its_earlier_call_has_freed`
- **Tests:** `a_batch_gets_the_answers_that_its_calls_would_get_one_by_one`

## How it showed

A funding transaction, a commitment with no fee and its child were accepted as three calls, but as one batch the child lacked its input. A payment was refused for a conflict that the call before it removed.

## Cause

A call was paired with refused parents when it arrived, and a dry run's refusal was final at once. The line orders only calls that share a coin or a txid, but calls also bear on each other through clusters, siblings and the pool's cap.

## Fix

A call now names its batch. It may still start early and share a sync, but it is decided only when the earlier calls of its batch are over: a refusal is judged again then, and a record that is on disk waits to take effect. Pairing happens when a call starts, after the parents that it waited for, so the node's separate queue of calls that awaited a parent's verdict is gone.

The test plays 2,000 random batches against the same calls one by one, and found two more faults. A call that is paired late has members that it never claimed, so it could miss a record that it supersedes: if its relations have changed when its turn comes, it is taken back and starts again. And a delayed call took a later stamp than the calls behind it, so stamps are now given on arrival. Ordering all clients' calls in this way was rejected, since one slow call would hold up every rescue.

## Cost

A refused call of a batch is judged twice. A call whose signatures are slow to verify delays the effect of those behind it in its batch.
