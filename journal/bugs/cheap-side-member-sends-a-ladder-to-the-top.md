# cheap-side-member-sends-a-ladder-to-the-top

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of f7429a71 against its promises
- **Cases:** `a_cheap_side_member_does_not_send_a_ladder_to_its_top`
- **Tests:** `random_ladders_show_just_the_rung_that_their_goal_calls_for`

## How it showed

The next block costs 10 sat/vB. One of a ladder's `parents`, from which no rung descends, pays 2. With no rival and no block, a relay started the ladder on its top rung: 1,000,000 sat where 5,000 would do. 5c6418f6 has this too.

## Cause

A rung was priced by the worst chunk of its package. No rung can help that member, so none made the next block, and the dearest was shown.

## Fix

A rung is priced by the chunk of [its goal](../one-rule-for-ladders.md). A side member that pays well still helps, since the dry run has the whole package.

## Cost

None is known.
