# locked-package-misses-a-ruled-out-branch

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as W3 in `watching+group-of-five`
- **Cases:** `locked_package_misses_a_branch_that_is_kept_apart`
- **Tests:** `a_confirmed_parcel_is_kept_for_a_builder_at_which_it_is_still_locked`

## How it showed

`invalidateblock` kept a builder on its own long branch. A timelocked package confirmed on the other, and never reached that builder when its lock ended there.

## Cause

A courier kept a confirmed package only until each builder had answered, and `non-final` was an answer.

## Fix

A refusal that the builder's next block may end is no last answer. That covers both kinds of lock, immature coinbases and missing inputs.

## Cost

Such a builder is offered the package in every round, within the budget for vain offers. That ends five minutes after it confirmed, as for a builder that is silent.
