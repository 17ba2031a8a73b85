# repeat-without-its-remembered-parent-is-a-new-call

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_child_that_is_sent_again_without_its_remembered_parent_is_a_repeat`, `a_ladder_that_is_sent_again_without_its_remembered_parent_gets_its_new_deadline`, `resent_ladder_ends_no_bump_although_its_parent_was_remembered`
- **Tests:** none

## Known issue

A child that is sent again after its remembered parent was forgotten counts as a new call, and can end later records.

## How it showed

A wallet sends a parent, which is refused for its fee, and then its child with a label and a deadline. It arms a timed fallback for the child's coin. The node restarts, and the wallet sends the same child again, as Lightning nodes do. The armed fallback is then gone (-5), and the child's status has no label and no deadline. Without the restart all three stay. A ladder that is sent again like that with a later deadline shows the new one, 100, but pays its top rung of 256,000 sat at height 2 for the old one. By reading, the end of the ten minutes does the same as the restart. It is `repeated-payment-ends-an-armed-sweep` again, and breaks "a repeat does no harm", "ends only what its first call could have ended" and "leaves one record, with the later deadline".

## Cause

`saved/src/calls/pairing.rs` and `:95` make a remembered parent a member, so a record's identity depends on what the node happened to remember. The same call then makes a second record, which counts as a first call (`saved/src/repeats.rs`). Proven by the control. Keep a paired parent as an ancestor, or leave it out of the identity. f7429a71 loses the armed fallback too.

## Left to try

No cure has been built. The idea under Cause is untried.
