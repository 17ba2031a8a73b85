# witness-outlives-the-lone-store

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of starts and ladders
- **Cases:** `founder_leaves_its_group_as_any_member_does`
- **Tests:** `founder_leaves_its_group_as_any_member_does`

## How it showed

A node saved a package, founded a group, and later left it as the manual says. It stayed `incomplete` after the group's whole backup.

## Cause

[The file beside its key](emptied-directory-passes-for-a-new-node.md) still named the store that the group had absorbed.

## Fix

That file was at first deleted by a member. [The witness](../witness.md) now follows the group, so every former member that starts alone and empty is incomplete, founder or not, until `markcomplete`.

## Cost

None.
