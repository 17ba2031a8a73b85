# copies-ended-apart-come-back-together

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_payment_that_two_gateways_replaced_apart_stays_ended`

## Known issue

If the same package is submitted twice by calls that know nothing of each other, as on both sides of a split or before and after a lost disk, and each copy is then replaced by a call that knows only that one, merging the copies makes the package live again. It can then be offered, and confirm if its replacements leave the pools. Abandon it once the nodes have been refilled or restored.

## Cause

A merged record belongs to both calls, and ends only by one call that has seen both.

## Tried

[Judging an import before it is merged](import-revives-a-record-that-was-ended-twice.md) cured it where one ending is an abandonment that has arrived first. The rest needs endings to count together:
a record ends once each of its calls has been seen by some ending, which must also be asked when an ending arrives. That was not built.
