# key-files-from-before-a-recovery-accuse-a-sound-group

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of the guide's replacement of a member, after a recovery
- **Cases:** `replaced_member_accuses_no_group_that_has_recovered`
- **Tests:** none

## Known issue

A member that is replaced with key files from before its group's recovery makes the whole group incomplete, and every close is held. Copy `node.key.*` anew after a recovery.

## How it showed

The key's files were copied, as the manual asks. The group was later emptied, restored and marked complete, and the wallet armed its next state. One member's machine was then replaced, with that copy. Nothing was lost, but `/health` was 503 at all three, and the close did not fire. With a copy from after the recovery it fires. The manual says that a group refills its members, unless all have lost the same.

## Cause

By the code: the recovered group has a new id, and `Accusation::review` in `node/src/group/accusation.rs` accuses any group but the witness's. The log does not note which group's loss `markcomplete` has already written off.
