# full-relay-forgets-an-unanswered-payment

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `a_batch_of_rivals_pays_for_its_relay`
- **Tests:** none

## Known issue

Until a builder has answered for a stranger's waiting payment, a full relay can acknowledge a cheaper rival that spends only some of its coins. Check the receipts.

## How it showed

Of 200 Electrum rivals at falling fees in one batch, three or four were acknowledged, against one at 063c7cb4. [With a dead builder](dead-builder-shows-a-beaten-payment.md) it lasted for good, which is fixed.

## Cause

[A full relay doubts](../full-relays.md) a stranger's record until a builder holds it, so that [nobody pins for nothing](replaced-waiting-record-still-pins.md). For one round trip, the relay cannot tell a payment that the builders will take from a pin that they will refuse for a rival which it lacks. A cheaper spend of that coin must be refused in the first case, and is a rescue in the second.

## What was tried

The first is what 063c7cb4 did. The others were worked out against the code, and not built.

| Cure | Why it fails |
|---|---|
| Count every unanswered record | A stream of doomed pins keeps a claim out for nothing. `a_strangers_unanswered_pins_keep_no_claim_out` now guards that. |
| Count only the first on each coin | One well-timed pin still gets a claim refused, and a third rival is still acknowledged. |
| Count it where one key signs for the shared coin | Anyone can forge a simulated signature, and a channel's coins have two owners. |
| Count it within one batch | The Electrum server splits batches, and two connections would show the bug as before. |
| Have the call wait for the answer | Calls on one coin share a line, so each of a stranger's pins would hold a rescue for a round trip. |

The present answer loses no money: the cheaper rival is saved and offered, and its receipts have the true quote.
