# blocks-outrun-a-rescue

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_rescue_is_in_one_of_three_blocks_that_follow_a_heal_at_once`

## Known issue

If three blocks are made within a second or so of a rescue being sent, or of its node's links coming back, they use up a deadline of three blocks before it reaches their builder. It then confirms in the next block. That takes blocks that are ordered by hand, so leave more than three blocks before a timelock ends.

## Cause

A dial and a delivery take a few round trips, and blocks that are ordered can follow each other faster than that. No node can win against blocks that are closer together than its link's delay.

`ferro faults` names such a miss `rescues/outrun`, which is expected to fail. That name had no bound, and so could have hidden a slow path. A block now counts toward it only if the package's way had been clear for 2 s at most. Any other miss fails the run.

The same race can fail a run as `rescues/restarted-builder`, if the builder was down when the package reached the others. In seed 7137, nine such rescues were at a node that could reach that builder for 0.3 s, between a heal and its own restart. One got through, and three blocks were ordered within 0.9 s of the heal. That name is not expected to fail, since it would then hide a builder that makes a block before it has caught up.
