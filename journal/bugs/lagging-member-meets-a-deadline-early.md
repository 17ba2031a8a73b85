# lagging-member-meets-a-deadline-early

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a random search of ladders
- **Cases:** `a_lagging_member_does_not_bring_an_armed_ladders_deadline_forward`
- **Tests:** `a_member_that_lacks_blocks_leaves_an_armed_deadline_to_those_that_have_them`

## How it showed

A lagging member once showed an armed ladder's top rung two blocks early. In the case, a follower hears the builder by its courier and gets no block for five seconds. The group pays 1,000,000 sat six blocks before the deadline, where 5,000 are due.

Two earlier cases passed without the fix. In one the follower was cut off altogether, and in the other its links took 1.5 s. By reading, it had the blocks before the 2 s were over that it gives its leader.

## Cause

That of [cut-brings-an-armed-deadline-forward](cut-brings-an-armed-deadline-forward.md). A rung that one member shows is the whole group's.

## Fix

The same rule. A member that hears a ready one with more work waits without a limit, since that one meets the deadline for the group.

Going by the leader was the first idea. But the leader may be the one that lags, and the test has both forms.

## Cost

A member that hears no other waits 10 s, as a lone node does.
