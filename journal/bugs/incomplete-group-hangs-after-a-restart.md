# incomplete-group-hangs-after-a-restart

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's test of kills and power cuts during a restore
- **Cases:** `incomplete_group_gets_a_leader_after_a_restart`
- **Tests:** `a_group_whose_members_are_all_incomplete_outlasts_a_restart`

## How it showed

All three members lose `saved/` and `group/`, and form a group anew. It is incomplete, and acknowledges 3,000 packages, as it may. All three are then stopped cleanly and started. No member ever serves as leader: submissions get -20, and the restore gets -28. `resumegroup` is refused, and `markcomplete` on each changes nothing, even with another restart. The records are still on each disk, and a member can be backed up.

A kill or a power cut of all three, after the first 5 MB of the restore itself, does the same. So does a group that was formed from three damaged lone nodes, but not from one or two. It does not happen after five small packages, if the members restart in turn, or once the restore has ended. It breaks the promises that a restart costs only time, and that a group goes on while a majority is up.

## Cause

A member that started with the mark set what it has applied back to 0 (`join_group`, called in `crates/saved/src/lib.rs`), although it has lost nothing since the mark was set. Once the log has dropped its first entries, only a refill can mend that, and here every member needs one. Each shows `committed: 53` and `applied: 0`, and the elected one stays a `candidate`.

## Fix

A member counts from the start once for each loss: if its store has just been salvaged, or has not been written since the mark was set. One that loses records as it runs writes that it has applied nothing.

## Cost

None. If every member loses records at once, and the log has dropped its first entries, they still have nobody to refill them, and the group is recovered from its backups.
