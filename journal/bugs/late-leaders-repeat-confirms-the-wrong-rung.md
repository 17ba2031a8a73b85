# late-leaders-repeat-confirms-the-wrong-rung

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of groups under faults
- **Cases:** `repeat_at_a_late_leader_confirms_no_wrong_rung`
- **Tests:** `a_repeat_at_a_leader_that_lacks_the_block_confirms_no_other_rung`

## How it showed

A ladder showed rung 1, and a block confirmed rung 0. The wallet repeated it at a leader that still lacked the block. A follower then told `confirmed` for rung 1, `revived`, and `confirmed` for rung 0.

## Cause

The repeat's entry carries the leader's rung, and the follower took that for its confirmed ladder.

## Fix

A member that has seen a ladder confirm keeps that rung when an entry saves the ladder again. It still notes the rung that the log allows, in case of a reorganization.

## Cost

None.
