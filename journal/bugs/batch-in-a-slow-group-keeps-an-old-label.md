# batch-in-a-slow-group-keeps-an-old-label

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `bump_in_a_slow_groups_batch_keeps_the_latest_label`
- **Tests:** none

## Known issue

In a slow group, two bumps in one batch can leave the label and deadline from before the batch.

## How it showed

One batch at a gateway bumps a payment with a new label and deadline, and then bumps it again with neither. Both succeed. With 100 ms between members the last record has the label and deadline from before the batch, every time. With no delay it has the new ones. It breaks the promises on labels and batches: a batch behaves as calls in order.

## Cause

The gateway parks the calls. A parked bump ends nothing, so the next finds both earlier records, and takes the memo with the nearer deadline (saved/src/calls/bequest.rs). The leader then adopts that copy. Only read. One cure: inherit from the latest of a line of bumps, or again at the adoption.

## Left to try

No cure has been built. The idea under Cause is untried.
