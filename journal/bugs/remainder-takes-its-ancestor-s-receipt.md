# remainder-takes-its-ancestor-s-receipt

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the promise check
- **Cases:** `receipt_of_a_remainder_is_not_that_of_its_ancestor`
- **Tests:** `receipt_of_a_remainder_is_not_that_of_its_ancestor`

## How it showed

In `cut-off`, seed 4820, a remainder was `delivered`, and for 10 s had two builders holding it, while both held the rival of its parent. It needs no fault.

## Cause

A remainder that waits for a beaten parent is withheld, but its other unconfirmed ancestors are still given to the courier under its name. The builders' answers about those are
taken for answers about the record, refusals too. Nothing is lost.

## Fix

Those ancestors are still sent, since the record needs them if its parent confirms after all. While a member is withheld, no answer about that parcel counts for the record. It was never in a release.
