# full-relay-forgets-an-unanswered-payment

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `a_batch_of_rivals_pays_for_its_relay`, `a_dead_builder_shows_no_beaten_payment_for_a_rung`, `a_dead_builder_leaves_no_child_out_of_a_quote`
- **Tests:** none

## Known issue

Until a builder has answered for a stranger's waiting payment, a full relay can acknowledge a cheaper rival of it, and with half of the builders down it can show a beaten payment in a rung's place. Check the receipts.

## How it showed

Of 200 Electrum rivals at falling fees in one batch, three or four were acknowledged, against one at 063c7cb4. With one of two builders dead it lasted for good.

## Cause

[A full relay doubts](../full-relays.md) a stranger's record until the builders hold it, so that nobody pins for nothing. It now goes by those that have answered, which cures the quotes with a dead builder. The first round trip remains, and so does a beaten payment in the histories.
