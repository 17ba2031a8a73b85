# abandonment-of-an-armed-record-misjudges-its-batch

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** [random batches](../batches.md)
- **Cases:** `random_batches_are_as_single_calls_at_a_full_relay`, `random_batches_are_as_single_calls_at_a_relay_with_room`, `random_batches_are_as_single_calls_in_a_full_group`, `random_batches_are_as_single_calls_in_a_group_with_room`
- **Tests:** `random_batches_are_as_single_calls_at_a_full_relay`, `random_batches_are_as_single_calls_at_a_relay_with_room`, `random_batches_are_as_single_calls_in_a_full_group`, `random_batches_are_as_single_calls_in_a_group_with_room`

## How it showed

At a lone node, a batch submitted an armed transaction and then abandoned it. The abandonment got -20, and the transaction stayed saved. And of two abandonments of one armed record in a batch both succeeded, where the second gets -5 singly.

## Cause

An abandonment that had looked at the armed rows gave itself a route, so that it was saved even if it found no ordinary record. The route also made it void if an earlier call was still being written. Two removals in one write both found the row.

## Fix

It is saved without a record if it has ended a row, which it knows by that row's premise. It has no route unless its caller gave one. A write ends each row once.

## Cost

None.
