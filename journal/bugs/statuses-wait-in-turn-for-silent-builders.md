# statuses-wait-in-turn-for-silent-builders

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [summaries](../summaries.md)
- **Cases:** `statuses_of_a_batch_share_their_wait_while_builders_are_silent`
- **Tests:** none

## Known issue

At a relay that has just been cut off from more than eight builders, each payment's first status takes 1.5 s, so a batch of them holds up a rescue behind it. Send rescues in requests of their own.

## How it showed

A relay has ten payments at twelve builders, each with a summary. Then all other nodes are paused. A batch of the ten statuses and one `submitpackage` takes 15 s, in 3 runs of 3, and twenty statuses take 30 s. d8508d99 answers at once. Each wait keeps to its documented 1.5 s, but a wallet that polls a thousand payments would wait 25 minutes.

With three builders of twelve running, twenty statuses took 1.5 s in all. Calls in other requests did not wait.

## Cause

By reading, `Sender::want_receipts` shares the wait from `watched_since` only once a round has brought most of a payment's answers. When nobody answers, `is_new` stays true for every payment, and each call begins a wait of its own.

## Left to try

Count every wait from `watched_since`, since the round that begins then asks about all open payments. Or wait no more once a wait has passed with no answer from any builder.
