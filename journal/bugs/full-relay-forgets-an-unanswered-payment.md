# full-relay-forgets-an-unanswered-payment

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `a_batch_of_rivals_pays_for_its_relay`
- **Tests:** `a_strangers_rival_waits_for_the_builders_and_holds_up_only_its_batch`

## How it showed

Of 200 Electrum rivals at falling fees in one batch, three or four were acknowledged, against one at 063c7cb4. [With a dead builder](dead-builder-shows-a-beaten-payment.md) it lasted for good, which is fixed.

## Cause

[A full relay doubts](../full-relays.md) a stranger's record until a builder holds it, so that [nobody pins for nothing](replaced-waiting-record-still-pins.md). For one round trip, the relay cannot tell a payment that the builders will take from a pin that they will refuse for a rival which it lacks. A cheaper spend of that coin must be refused in the first case, and is a rescue in the second.

## Fix

A stranger's call waits for that answer, in [a room before the line](../../crates/saved/src/calls/anteroom.rs). It has no place in the line meanwhile, so no wallet waits behind it. Strangers' calls on its coins and the rest of its batch do wait, which keeps their order. Wallets' calls never wait, and doubt the record as before.

## Cost

At a full relay, a stranger's rival of a record that has just left takes one more round trip. A stream of pins can hold it for 2 s, and no longer. If the builders are silent for that long, the record is doubted: the rival is saved and offered, and its receipts have the true quote. Related calls of strangers there no longer share a sync with the rest of their batch.

## What was tried

The first is what 063c7cb4 did. The others were worked out against the code, and not built.

| Cure | Why it fails |
|---|---|
| Count every unanswered record | A stream of doomed pins keeps a claim out for nothing. `a_strangers_unanswered_pins_keep_no_claim_out` now guards that. |
| Count only the first on each coin | One well-timed pin still gets a claim refused, and a third rival is still acknowledged. |
| Count it where one key signs for the shared coin | Anyone can forge a simulated signature, and a channel's coins have two owners. |
| Count it within one batch | The Electrum server splits batches, and two connections would show the bug as before. |
| Have the call wait in the line | Calls on one coin share a line, so each of a stranger's pins would hold a rescue for a round trip. |
| Count the record once the wait is over | While builders are slow, doomed pins would again keep a claim out. Of the two wrong answers, that one costs money. |
