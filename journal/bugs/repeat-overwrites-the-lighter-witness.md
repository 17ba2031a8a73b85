# repeat-overwrites-the-lighter-witness

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of validity and policy
- **Cases:** `a_repeat_with_a_heavier_witness_keeps_the_lighter`, `a_repeat_of_the_same_bytes_keeps_them_while_a_twin_is_confirmed`
- **Tests:** none

## Known issue

A repeat puts a rival's heavy twin in place of the saved bytes.

## How it showed

- **Steps, one:** A pin of 1.3 sat/vB is pooled. An Electrum client broadcasts the same txid at 182 sat/vB, and the builder takes that witness. Another client broadcasts the pin again. The builder restarts.
- **Steps, two:** A wallet saves a transaction of 18 sat/vB. A block has its twin, of 0.2 sat/vB. The wallet submits its own bytes again. The block is undone.
- **Expected:** The builder gets the lighter witness again. Without the repeat it does, both ways.
- **Got:** The builder has only the heavier. The second way, the transaction is under the minimum, so every empty block leaves it out. Its status is `pooled`, with `holding` 1 of 1 and no refusal.

## Cause

`good_witness` chooses among the submitted, the pooled and the confirmed witness, and never looks at the saved one (`crates/saved/src/calls/draft.rs:427`). The repeat's record then takes the place of the old. A relay keeps the heavier twin in its own pool, so the record was its only copy of the lighter. All strangers share one record. Lines are those of 5c6418f6.
