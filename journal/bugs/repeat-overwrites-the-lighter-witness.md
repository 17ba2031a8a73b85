# repeat-overwrites-the-lighter-witness

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of validity and policy
- **Cases:** `a_repeat_with_a_heavier_witness_keeps_the_lighter`, `a_repeat_of_the_same_bytes_keeps_them_while_a_twin_is_confirmed`
- **Tests:** `an_import_keeps_the_lighter_witness_whoever_has_it`, `a_repeat_keeps_the_lighter_witness_in_either_order`, `a_repeat_keeps_its_witness_while_a_twin_is_confirmed`, `a_bump_keeps_the_lighter_witness_of_the_parent_that_it_takes_over`, `a_repeat_with_a_heavier_witness_keeps_the_lighter`, `a_repeat_of_the_same_bytes_keeps_them_while_a_twin_is_confirmed`

## How it showed

- **Steps, one:** A pin of 1.3 sat/vB is pooled. An Electrum client broadcasts the same txid at 182 sat/vB, and the builder takes that witness. Another client broadcasts the pin again. The builder restarts.
- **Steps, two:** A wallet saves a transaction of 18 sat/vB. A block has its twin, of 0.2 sat/vB. The wallet submits its own bytes again. The block is undone.
- **Expected:** The builder gets the lighter witness again. Without the repeat it does, both ways.
- **Got:** The builder has only the heavier. The second way, the transaction is under the minimum, so every empty block leaves it out. Its status is `pooled`, with `holding` 1 of 1 and no refusal.

## Cause

A call chose among the submitted, the pooled and the confirmed witness, and never looked at the saved one. Its record then took the place of the old. A repeated ladder made the opposite mistake: it kept the saved witness even if the new one was lighter.

## Fix

A record that takes a transaction over from another keeps the lighter witness, if that is known to be valid. That holds for a repeated package, for a repeated ladder, for an import, and for a bump that carries on the parent of the record which it ends.

## Cost

One comparison of weights for each transaction of a repeat or a bump. This was not measured.
