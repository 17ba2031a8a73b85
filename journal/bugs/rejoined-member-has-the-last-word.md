# rejoined-member-has-the-last-word

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent test of groups under faults
- **Cases:** `rejoined_member_has_not_the_last_word_on_a_confirmed_package`
- **Tests:** `a_node_that_joins_without_the_block_does_not_reopen_a_confirmed_package`

## How it showed

A group had no leader, and one member was cut off while a block confirmed a package. When the gateway reached that member again, its stream went on from `confirmed` to `displaced` and `waiting`, and stayed there.

## Cause

A member that joins the stream counted as past every event so far, the confirmation too.

## Fix

Only a member that has itself told of the block may say that the package is open, unless it begins with `revived` or `saved`.

## Cost

The gateway remembers a confirmation for ten seconds. A member that returns later without the block is still heard for a second, if there is no leader.
