# child-of-a-just-evicted-parent-is-refused

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** `ferro sim split-pools`
- **Cases:** none
- **Tests:** `a_child_is_saved_at_whatever_moment_junk_evicts_its_saved_parent`

## How it showed

A payment was refused with `bad-txns-inputs-missingorspent`, just after junk had evicted the parent that the same node had acknowledged.

## Cause

A saved parent that the floor keeps out counts for its children. But it was known to be kept out only from its next look on. And a call that found its parent pooled
did not look again if that was evicted during the call's write.

## Fix

A record that has left the pool counts at once, unless a rival spends its coins. A call that misses an ancestor after its write starts again.
