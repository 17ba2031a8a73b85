# parking-reorders-a-slow-batch

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** [random batches](../batches.md)
- **Cases:** `batch_of_related_calls_keeps_its_order_in_a_wide_group`
- **Tests:** `batch_of_related_calls_keeps_its_order_in_a_wide_group`

## How it showed

A sound group whose commits took 30 ms got a batch of twelve bumps of one payment. Four got -20, where each succeeds if it is sent singly. On busy cores, calls in random batches were refused for a rival that came later in their batch.

## Cause

Related calls take a commit each, and the gateway hears no verdict until the last. After 100 ms it took the leader for stalled, and parked the batch at every member. The last bump then reached the leader's pool ahead of the calls before it.

## Fix

A gateway does not park a batch while it hears that the leader commits more. It already did not while other calls got verdicts.

The leader cannot put this right by itself, since a parked call also reaches it by gossip.

## Cost

If a leader really pauses for 100 ms, a batch is still parked, and its earlier calls can still get -20. That is the price of a rescue that waits for no election. A lone rescue is parked as before.
