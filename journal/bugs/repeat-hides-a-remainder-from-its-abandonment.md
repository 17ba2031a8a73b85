# repeat-hides-a-remainder-from-its-abandonment

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `repeat_hides_a_remainder_from_its_abandonment`
- **Tests:** none

## Known issue

An abandoned parent is still offered.

## How it showed

- **Steps:** Save [P, C]. A block conflicts C, and is undone. Submit [P, C] again. Abandon C. Restart.
- **Expected:** Nothing is offered, as without the repeat. **Got:** P is still saved and offered.

## Cause

`remainders_of` knows a remainder by an equal stamp (`calls/relations.rs:76`). The repeat raised only the record's stamp. Lines are those of 5c6418f6.
