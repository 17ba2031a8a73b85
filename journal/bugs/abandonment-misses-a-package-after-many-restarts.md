# abandonment-misses-a-package-after-many-restarts

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of saved packages
- **Cases:** none
- **Tests:** `one_abandonment_ends_the_packages_of_any_number_of_runs`, `an_abandonment_and_a_larger_copies_name_the_member_that_is_behind`, `a_group_is_linearizable_and_the_judge_would_notice_if_not`

## How it showed

A wallet saved two children of one parent, and sent the second again after each of 300 restarts of its node. `abandonpackage` of the parent succeeded, but the first child stayed open, and came back to the pool.
With a new child in each run, 45 of the 300 stayed open.

## Cause

A call takes over what the records in its way [have seen](clock-ends-an-acknowledged-package.md), and can name 256 writers. The repeated record's writers pushed out the one that had saved the first child.

## Fix

The calls that saved those records come first. What they have merely seen is taken over only up to 192 writers, the latest first.
A direct call that still lacks the room ends what it would have seen, since it is later than all that its node holds. A gateway makes such an abandonment again for the rest, and gives -20 if eight rounds are not enough.

## Cost

A call that meets more than 192 writers forgets the oldest of them, where it took 256 before. Through a gateway, [one bump ends the open records of at most 255 other runs](unseen-package-stays-open.md).
