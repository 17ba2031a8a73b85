# large-child-keeps-its-parent-out

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_parent_that_fits_a_full_pool_gets_in_although_its_child_does_not`

## Known issue

Gossip offers a payment together with the child that pays for it. A full pool that has room for the payment, but would have to evict better ones for both, takes neither. The payment would have been among that pool's cheapest, and it goes by courier unless that is off.

## Cause

A package that is refused only for its feerate leaves no remainder to try, since every part of a chunk pays less than the whole. But at the very bottom of a full pool a smaller part has less to evict.
`delivery_cases.py --seeds 7006 7006 courier_off` found it.

## Tried

Nothing was built. Trying the parts whenever the package beat the floor would cure it, but a full pool would then charge honest links for more refusals. That needs the hostile benchmark to judge it.
