# repeat-revives-a-superseded-ladder

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** seed 12 of `ferro sim group`
- **Cases:** none
- **Tests:** `a_ladder_that_is_sent_again_ends_no_later_one`, `a_group_answers_as_one_node_while_its_members_fail`

## How it showed

A ladder was superseded by a dearer one, and then sent again. The call succeeded, and both were saved. f7429a71 refused it for its fee. No release had this bug.

## Cause

[The repeat's rule](repeat-of-a-ladder-ends-its-bump.md) made such a call no bump, and a ladder that is no bump may wait behind another.

The seed has an election at that moment, so two guesses blamed the group: [a parked repeat](parked-repeat-need-not-pay.md), which was a bug of its own, and a new leader whose pool lacked the bump. Printing the pool's verdict showed the bump pooled, and the refusal turned into a wait.

## Fix

A repeat of an ended ladder may not wait while a wanted record double-spends it, so it gets the pool's refusal of the rung that it would wait on. Only taking away its leave to wait failed: the call then tried higher rungs, and outbid the bump. The rule's own test had asserted the wait, and now asserts that the old ladder stays ended.

## Cost

One look-up in the catalog for such a call.
