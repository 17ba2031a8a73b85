# repeat-drops-saved-ancestors

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 070efa2
- **Cases:** none
- **Tests:** `a_repeat_keeps_the_ancestors_that_have_confirmed_since`

## How it showed

A child was repeated after its large parent had confirmed. After a reorganization and a lost chain it waited for good. `repeat_keeps_the_saved_parent` in [`test_bumps.py`](../../tests/outside/cases/records/test_bumps.py) shows it.

## Cause

A repeat took the place of the old record, with only the ancestors that were unconfirmed or small at that moment.

## Fix

A repeat keeps all the ancestors of the old record.
