# late-call-undoes-a-packages-deadline

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_late_call_does_not_undo_a_packages_new_deadline`, `late_call_does_not_move_a_later_packages_deadline`
- **Tests:** `a_late_call_changes_nothing_that_a_later_one_has_said`, `a_parked_repeat_brings_its_new_label_into_the_log`

## How it showed

At a gateway, `submitpackage` with deadline 500 is held up and gets -20. Its repeat with deadline 3 and a new label succeeds. The first request then arrives, and the record has 500 and the old label again. At height 3 there is no `missed-deadline`, and `listatrisk` is empty. It is `late-call-undoes-a-new-deadline` again, for the new deadlines. It breaks "a call in doubt … is void if a record that the gateway did not know of bears on it".

## Cause

The test for a late call compared only a ladder's deadline. The test for a parked repeat had the same omission, and so dropped a new label. f7429a71 has no such deadlines.

## Fix

Both ask [the one function](../wishes.md) that says whether a call changes anything.

## Cost

A gateway sends such a call again if it is sure that no try has landed, and otherwise answers -20.
