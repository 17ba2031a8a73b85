# restore-gives-up-on-a-silent-member

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a reading of the restore
- **Cases:** `restore_at_a_resumed_member_does_not_give_up_on_the_silent_one`
- **Tests:** `restore_at_a_resumed_member_does_not_give_up_on_the_silent_one`

## How it showed

After `resumegroup`, an unknown txid is -28 until the silent member is back. A restore of an older backup made that -5, although the silent member could have had later commits.

## Cause

A whole restore ends with `markcomplete` if its target was not complete. At a member, that call also gives up on the silent members.

## Fix

A restore marks only a lone node as complete. A member whose own store was damaged becomes complete by catching up [or by the restore's entry in the log](restore-completes-no-group.md), and giving up on another member is left to the operator.

A restore also looks at its target again when it has finished. If that has found a loss meanwhile, the restore neither counts as taken nor clears the mark. No test shows that part.

## Cost

Two more calls for each restore. A loss that is found between that look and the mark is still cleared.
