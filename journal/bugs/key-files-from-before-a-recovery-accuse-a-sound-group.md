# key-files-from-before-a-recovery-accuse-a-sound-group

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of the guide's replacement of a member, after a recovery
- **Cases:** `replaced_member_accuses_no_group_that_has_recovered`
- **Tests:** `a_witness_from_before_a_recovery_accuses_nobody`, `a_recovery_answers_for_no_other_group`

## How it showed

The key's files were copied, as the manual asks. The group was later emptied, restored and marked complete, and the wallet armed its next state. One member's machine was then replaced, with that copy. Nothing was lost, but `/health` was 503 at all three, and the close did not fire. With a copy from after the recovery it fires. The manual says that a group refills its members, unless all have lost the same.

## Cause

The recovered group has a new id, and a witness accused any group but its own. Nothing noted which losses `markcomplete` had given up. The same happened after a recovery from old disks, which keeps the id.

## Fix

A group counts the losses that its operator has given up, and [a witness with a lower count accuses nobody](../witness.md#losses-that-were-given-up).

## Cost

16 bytes in the log's header, in the witness and ahead of each greeting.
