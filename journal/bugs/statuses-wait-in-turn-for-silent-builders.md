# statuses-wait-in-turn-for-silent-builders

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [summaries](../summaries.md)
- **Cases:** `statuses_of_a_batch_share_their_wait_while_builders_are_silent`
- **Tests:** `statuses_share_one_wait_while_the_builders_are_silent`

## How it showed

A relay has ten payments at twelve builders, each with a summary. Then all other nodes are paused. A batch of the ten statuses and one `submitpackage` takes 15 s, in 3 runs of 3, and twenty statuses take 30 s. d8508d99 answers at once. Each wait keeps to its documented 1.5 s, but a wallet that polls a thousand payments would wait 25 minutes.

With three builders of twelve running, twenty statuses took 1.5 s in all. Calls in other requests did not wait.

## Cause

`Sender::want_receipts` shared a wait only once a round had brought most of a payment's answers. When nobody answered, each call began a wait of its own.

## Fix

Statuses share one wait, and a new one begins only after all the answers about some payment have come.

Counting every wait from the first status would be simpler. But a round over many payments can take longer than 1.5 s, and healthy builders' receipts would then be missing from a status.

## Cost

After a wait has passed in vain, a status shows at once the receipts that there are. A rescue behind statuses in one batch still waits for that one wait.
