# batch-in-a-slow-group-keeps-an-old-label

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `bump_in_a_slow_groups_batch_keeps_the_latest_label`
- **Tests:** `a_bump_keeps_what_the_latest_record_of_its_line_has_said`

## How it showed

One batch at a gateway bumps a payment with a new label and deadline, and then bumps it again with neither. Both succeed. With 100 ms between members the last record has the label and deadline from before the batch, every time. With no delay it has the new ones. It breaks the promises on labels and batches: a batch behaves as calls in order.

## Cause

The gateway parks the calls, and a parked bump ends nothing. So the next found both earlier records, and took the memo with the nearer deadline.

## Fix

A bump inherits only from the latest of a line of bumps.

## Cost

None.
