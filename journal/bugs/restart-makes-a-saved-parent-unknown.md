# restart-makes-a-saved-parent-unknown

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** an independent test of the real programs
- **Cases:** `new_child_of_a_saved_parent_is_taken_after_a_restart`
- **Tests:** `a_child_can_spend_a_remainder_that_pays_no_fee`, `new_child_of_a_saved_parent_is_taken_after_a_restart`

## How it showed

A parent without a fee lost its child to a block, and went on as a remainder. After a restart, a new child that came without it got `bad-txns-inputs-missingorspent`.

## Cause

A call could spend only saved transactions that the pool's floor keeps out. This one is under the minimum.

## Fix

A call can also spend a remainder that pays less than the minimum. Reads still do not show it as pooled, since no builder has it.

## Cost

None that is known.
