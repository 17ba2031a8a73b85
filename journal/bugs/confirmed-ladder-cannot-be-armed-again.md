# confirmed-ladder-cannot-be-armed-again

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the property of ladders that meet
- **Cases:** none
- **Tests:** `a_ladder_that_has_confirmed_can_be_armed_again`

## How it showed

A wallet repeats `armladder` after a rung has confirmed. It is told that a child is invalid, or is refused for missing inputs. `submitladder` [succeeds](confirmed-ladder-is-called-invalid.md).

## Cause

Each rung was vetted alone, and the confirmed one had spent the others' coins.

## Fix

Missing inputs are no fault once a rung has confirmed.

## Cost

None, by reasoning.
