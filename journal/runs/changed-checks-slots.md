# Changed checks of slots and the witness

A model's review of the differences from d8508d99. It had written none of them.

| Check | What changed | Verdict |
|---|---|---|
| `a_successor_that_lacks_any_blocks_refuses…`, `the_next_state_is_refused_once_its_wallet…` | The next state is refused after an abandonment too. | Stricter. |
| `the_next_state_is_taken_until_the_old_one_is_due` | The refusal has another name. | As strict. |
| `backups_of_any_moments_in_any_order_leave_the_latest_state`, `twins_offer_the_same` | They release held closes after a restore. | As strict: a release could only let a lower state out. |
| `a_node_that_may_have_lost_a_later_state_waits_for_its_operator` | It is replaced by a test that a plain `markcomplete` releases nothing. | Stricter: it also holds after a restart. |
| `a_lower_sequence_is_refused_after_a_restart…` | It calls `markcomplete` after the refusal that it checks. | As strict. |
| `a_restore_publishes_no_revoked_state` | Its control releases the latest state. | As strict. |
| `group_that_returns_to_its_stand_in…` | It follows the new steps, and demands that the stand-in first refuses. | As strict for an operator who runs `--doubt`. Without that step nothing is promised. |
| `restore_brings_no_lower_state_beside_a_higher_one` | State 42 is armed only after the loss. | As strict. The dropped steps are now refused. |
| `the_manuals_recovery_of_a_group_publishes_no_revoked_state`, `restart` in `steps/forks.py`, `restart_all`, `group_on_old_disks…`, `before_and_after_the_restore` | They call `markcomplete` on the members *before* the restore. | As strict about their own promises. But the manual has that call last, so they never see a restored group that is still marked, and miss [that it climbs no ladder](../bugs/restored-group-climbs-no-ladder.md). |
| The other cases of `backups`, `readiness` and `disks`, and the tests in `router`, that call `markcomplete` after a restore | One more step, and then the same assertions. | As strict. |
| `group_whose_members_have_all_lost…`, `only_markcomplete_completes…`, `a_backup_replaces_only_its_own…` | A restore must leave the mark. | Stricter. |
| `repeat_of_a_restore_says_how…`, `restore_through_a_gateway_says_how…` | The restore must name `markcomplete`, and that must work. | As strict for the new rule. |
| `kill_after_a_restore_keeps_it_complete` | It calls `markcomplete` before the kill. | As strict. |
| `emptied_directory_does_not_pass_for_a_new_node` | Its control has lost its key's files too. | As strict. A wiped node that never saved is now incomplete on purpose. |
| `disks/test_methods.py` | A trial's reset puts the key's files back too. | As strict. |
| `promises`, `histories` and `lab/faults` | An old disk is marked complete as an empty one is. | As strict. |
