# repeat-hides-a-remainder-from-its-abandonment

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `repeat_hides_a_remainder_from_its_abandonment`
- **Tests:** `a_repeat_hides_no_remainder_from_an_abandonment`, `repeat_hides_a_remainder_from_its_abandonment`

## How it showed

- **Steps:** Save [P, C]. A block conflicts C, and is undone. Submit [P, C] again. Abandon C. Restart.
- **Expected:** Nothing is offered, as without the repeat. **Got:** P is still saved and offered.

## Cause

A remainder was known only by having its record's stamp, and the repeat raised the record's.

## Fix

A remainder [names its record](parked-remainder-outlives-its-abandonment.md), and one function says whose remainder a record is.

## Cost

A remainder that an earlier release saved names no record, and is still known only by its stamp.
