# late-call-undoes-a-packages-deadline

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_late_call_does_not_undo_a_packages_new_deadline`, `late_call_does_not_move_a_later_packages_deadline`
- **Tests:** none

## Known issue

At a gateway, a delayed call can bring back a package's earlier deadline and label.

## How it showed

At a gateway, `submitpackage` with deadline 500 is held up and gets -20. Its repeat with deadline 3 and a new label succeeds. The first request then arrives, and the record has 500 and the old label again. At height 3 there is no `missed-deadline`, and `listatrisk` is empty. It is `late-call-undoes-a-new-deadline` again, for the new deadlines. It breaks "a call in doubt … is void if a record that the gateway did not know of bears on it".

## Cause

`saved/src/calls/horizon.rs` compares only a ladder's deadline. Proven by the control. Compare the memos too, as an arming does. `saved/src/calls/member/parking.rs` has the same omission. f7429a71 has no such deadlines.

## Left to try

No cure has been built. The idea under Cause is untried.
